# Stolen time, and polling instead of halting

## Problem

On [twelve unselected machines](separate-machines.md) of 4 cores, the nodes that fell behind at 40,000 operations/s used under 2.5 cores, and had 1.6 to 2.5 stolen. Earlier entries took stolen time for lost capacity.

## Probe

Four processes ran for 5 s on each idle machine. The cells are used + stolen cores.

| machine | spinning | 2 ms of work, 2 ms of sleep | 0.2 ms of each |
|---|---|---|---|
| five on quiet hosts | 3.97 to 4.00 + at most 0.03 | 1.91 to 1.97 + at most 0.08 | 1.6 to 1.7 + at most 0.12 |
| Seattle's | 3.90 + 0.10 | 1.69 + 0.85 | 1.50 + 0.84 |
| Dallas's | 3.95 + 0.05 | 1.29 + 1.65 | 1.46 + 0.92 |

So most stolen time is a delay for each wake-up: a halted virtual processor waits up to 2.5 ms on average for a busy host, and a running one is rarely preempted. I expected polling to remove the tail.

## Options

One load of 40,000/s on new machines changed the mode every 20 s, three times each. It was not verified, and its generators of 4 cores were up to 1.6 s late during the collapses, which also spill into the next mode.

| mode | p99 of every 5 s, ms | stolen cores: quiet hosts; busy hosts |
|---|---|---|
| the kernel polls for 0.2 ms before it halts | 227 to 400; after a collapse 369 to 674, or refusals | 0.03 to 0.16; 0.3 to 2.4 |
| the kernel polls for 10 ms (`guest_halt_poll_ns`) | 199 to 328; 218 to 309; 212 to 711 | 0.21 to 0.32; 0.29 to 0.65 |
| an unprivileged `SCHED_IDLE` process spins on each core | refusals in 11 of 12 intervals | 0.19 to 0.28; 0.22 to 1.0 |

## Decision

The node does not poll.

- **A machine's quota includes its emulator.** With all four processors spinning, machines on quiet hosts stopped for 5 to 22 ms at a time; with three they did not. Polling raised their stolen time from about 0.05 to 0.2 cores.
- **Some hosts do lack capacity.** One machine of twelve lost 55% of a spinning processor. Only a cheaper node, and passing its requests to others, help there.
- **The idle policy holds only within a scheduling group.** The spinners probably competed as equals, because they had another session and Linux groups by session. Spinning inside the node would avoid that for its own threads,
  but would do the same to the network's helper processes and to every other service. It was not built.
- The kernel's polling needs root, and bills four cores for the work of two. With a later build it cut a busy host's stolen time from 2.1 cores to 0.6, and still [did not lower the p99](separate-machines.md#twelve-machines-fourth-run).
