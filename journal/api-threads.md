# As few API threads as the load needs

[One pool of threads](run-to-completion.md) has since replaced these threads.

## Problem

With twelve nodes on one 32-core machine, a request cost 130 µs on the API threads, against 38 µs on one node at 100,000/s. The profile was flat, and only 2% of its
samples were in interpreted or C1 code. A node's API threads woke 2,450 times a second for 3,300 requests, so almost every request met cold caches.

## Options

The rush at 40,000/s, as deployed, unchecked. A temporary switch changed the schedule on all nodes every 2 s, so the first five rows of a column come from one run.
The host took over 2 cores in parts of the run with two threads, so only its CPU times are usable.

| schedule | two threads: API cores | one thread: API cores | all cores | p50 / p95, ms |
|---|---|---|---|---|
| a poll every 1.2 ms and at each batch of verdicts | 5.2 | 4.0 | 16.5 | 77.4 / 91.9 |
| a loop is woken only if it has tasks; reads at least 1 ms apart | 4.6 | 3.6 | 16.2 | 78.1 / 92.5 |
| the same, reads 2.5 ms apart | 4.1 | 3.3 | 16.7 | 79.3 / 94.4 |
| the second row, and requests wake no deciding thread | 4.4 | 3.5 | 16.4 | 78.6 / 93.1 |
| everything, deciding too, once in 3 ms | 3.8 | 2.9 | 14.9 | 81.2 / 95.8 |

One thread saves a core and almost no latency, but it saturates at the busiest node. Longer intervals only trade latency, so just the regions with slack use them
([frame-pacing](frame-pacing.md#polling-by-slack)).

| way to use one thread only at low load | why not |
|---|---|
| Put the first connections on the first loops, as before | A proxy's four connections stay where they are when its load rises. |
| Move a channel to another loop | Its timers and pending answers would each have to follow it. Reasoned. |
| Send GOAWAY to rebalance | Clients pay a handshake for the server's scheduling. Reasoned. |
| **One thread runs several loops** | A loop keeps its channels, tasks and timers. Only `inEventLoop` changes, and a volatile write hands it over. |

`ThreadCountController` doubles the threads above 60% utilization, and halves them after 0.4 s below 30%.

## Result

Together with polling by slack, the API took 3.7 to 4.0 cores in five later runs on quiet machines, with 900 to 1,000 wake-ups a second for each node. The two were not measured apart.
The busiest node keeps two to four threads, so the gain is below that of the fixed single thread.

## Wrong guess

We expected the deciding threads to gain as much from fewer wake-ups. A third fewer saved 6%, and at 70,000/s, with large batches, a plan still cost them 13.7 µs.
