# Memory and disk with a long history

## Problem

A restarted node must need no more memory than it had, and the disk must stay at the documented size, also at ten times a day's plans: 20 million. [The earlier tests](bug-restart-indexes-ended-slots.md) were far smaller. `cluster_harness/long_history.py` sends the rush over ten days to one node, and measures after the load, a SIGTERM, a SIGKILL, and the last flight.

## Result

**The run reached 13.5 million plans, not 20.** The machine had load averages of 100 to 330, with 3% of its time stolen in the last part, and the node got about half a core. It was loaded in three parts, with restarts between them, and a heap of 11 GiB.

| state | plans | index | peak resident memory | disk |
|---|---|---|---|---|
| never restarted | 7.18 million | 2,868 MB, 399 bytes a plan | | |
| restarted at 12.5 million or more, then loaded further | 13.48 million | 4,529 MB, 336 bytes a plan | 6.73 GB | |
| after a SIGKILL, with the same digest | 13.48 million | 4,546 MB, 337 bytes a plan | 5.18 GB | 6,385 MB, of which 3,048 are the image |
| restarted 12 days later, 30 s after `confirm-time` | 13.48 million | 4,546 MB, as loaded before that | 5.41 GB | 3,336 MB, without an image |

The process needed less memory after the restart. Its index grew by 0.4%, about one block of 4 MiB for each partition, which the script's strict comparison would report; but that baseline had itself been restarted. A live plan took 474 bytes of disk with the log, 8% above the documented 440, and an ended one 248, 8% above 230.

The whole script has run only with 14,799 plans. A full run needs idle cores.

## What failed

Open-loop load with retries collapsed twice on the busy cores, at 40,000 and at 15,000 operations/s. Runs of one minute without retries only take longer.
