# Retries, closures and preemption in the client

These choices were reasoned and tested, not benchmarked.

## Problem

A plan's id derives from its content and its verdict never changes. That makes resending safe, and sets three traps.

| Trap | Wrong outcome | Rule |
|---|---|---|
| Attempt 1 times out, and attempt 2 gets 503 or 401 | The caller hears "not saved" about a plan that may hold airspace | After one possibly saved attempt, every failure is `OUTCOME_UNKNOWN`. Only a failed connect or handshake counts as unsent |
| A withdrawn flight or cancelled freeze is sent again | "admitted", although it holds nothing | `submit` and `close-area` read `replaced_by` after the verdict |
| `submit --preempt` is repeated after success | The new dry run picks other targets, so the flight is a second plan | It first looks the reference up, and returns the earlier plan |

The first version of `submit` missed the second trap. It showed when a dry run of a withdrawn flight printed "admitted".

## Other choices

- **429 does not fail over.** Every replica of a shard applies every plan, so another region adds latency and removes little load.
- **202 is followed by reads**, not by resending, which would add an attempt to every replica's log while it is behind.
- **HTTP/1.1.** A timeout then closes its own connection. The cost is one connection for each submission in flight.
- **Blocking code on virtual threads.** The synchronous and asynchronous calls share one retry loop.
- **No retries before the first answer.** With a wrong address or CA, a command fails in about a second and not after 30.
- **Withdrawal in halves.** One racing cancellation excludes a batch of 256. Retrying the other 255 together would let a
  stream of cancellations delay them all; halves make each retry less likely to be hit.
- **Preemption by dry runs.** A core is minimal, so replacing one member clears its conflict. A target chosen for a later
  conflict can also clear an earlier one, so a last pass removes each target that is not needed.
