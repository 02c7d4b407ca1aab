# The layout logic as a state machine, and extending corridors

## Problem

`LayoutManager` mixed decisions with threads, files and `System.nanoTime`. The simulator therefore had its own: it read every node's stage at once, and deleted a generation on all machines in one step.
Real nodes delete at different times, from reports that are up to 10 s old, and no seed ever ran that.

## Design

`LayoutStateMachine` takes a tick, a peer's layouts, an offer or a preparation, each with an `Observation` of the replicas, and returns `LayoutAction`s. `LayoutManager` and
`SimulatedLayoutManager` only run them. Simulated machines exchange stages through the faulty network, forget them in a crash, and check each handover with the real `HandoverCheck`.
A run fails if one machine completes a change and another abandons it. 400 seeds passed, with 199 completed changes.

| option | assessment |
|---|---|
| an environment interface that the logic calls | less code, but the order "store, then start, then delete" would stay implicit |
| **a list of actions** | chosen: a unit test asserts that order without a mock |

Still outside the simulator: the command's steps (`ChangeDriver`), the guards of a first start, offers, draining, and a node that skips a whole generation.

## Extending a corridor

A corridor without constraints affects no verdict, so adding cells to a retired one needs no change of the engine: the successor indexes the copied flights as it does for a new corridor.

| option | assessment |
|---|---|
| check the active plans against the new cells, as `reconfigure airspace` does | plans are admitted until the switch, so the predecessor would have to judge each under both airspaces |
| require the retirement at the handover's base version | the first design, and unsafe. A retirement starts in its own slot, and plans may start an hour ago. An earlier closure and a flight in an added cell make such a slot unsatisfiable, whereas the guard assumes a valid state |
| **require it in every slot that a plan can still use** | chosen. It costs an hour without constraints on that corridor |

A reinstatement between the handover and the switch would let the predecessor admit a closure without the added cells, so it gets 503 for that second.
A submission that crosses the switch computed its zones again only if the number of corridors differed. It now compares a number that also counts their cells.

`test_corridor_extension.py` races a reinstatement and a closure against the switch on two shards, beside a flight in an added cell.
