# Answers that later plans can change come from stale state

Reports: history 5, history 6, history 14, review R4, review R5, rules 5, clients 29, guards 8, assumptions 7, requests 1, requests 4
Status: fixed

Independent testers (models) found them, in the areas history, rules, clients, guards, assumptions and design review. Each place read a plan at an earlier position than
the request's session or consistency demands, or ignored that the node had lost its majority.

| wrong answer | fix | test |
|---|---|---|
| `current` named a cancelled or withdrawn amendment | `AmendmentChain` applies the session, `latest` and the check of staleness itself, for all its callers | `CurrentResponsesTest` |
| `current` was absent after 1,000 amendments | The chain has no limit; its reads are scheduled steps | `CurrentResponsesTest` |
| A clearance said `ended` for a postponed flight | Every clearance reads at `latest` | `CurrentResponsesTest` |
| 404 for a saved plan's order or certificate; no violations of a change; no alternative | 503 on a stale node | `CurrentResponsesTest` |
| An empty quarantine queue | 503 on a stale node, whatever the page holds | `ReplicaCallsTest` |
| A resend said `"active": true` below its session | `PlanRouter` reads the plan again at the session | `CoordinatorTest` |
| An overstay of a cancelled flight was admitted | `contingency_for` is read at the session | `CoordinatorTest` |

Each test failed before its fix. The review's design, which raises every bound in `ReplicaCalls`, was not built: most reads with an explicit bound fetch permanent facts,
and would then wait for the session in a shard that may be down. So a new call site must still ask for current state.

The first fix made every link of the chain wait for the read's position. A further tester found that a cancelled flight then got 503 while the shard of its
cancellation had no majority. Now only a link that can still change waits (`AmendmentChainTest`). Likewise, an overstay got 503 while the flight's
home shard was down. It now asks its own partition first (`CoordinatorTest`). A declaration whose own partition the flight does not touch still needs the flight's home shard at its session.

Cost: with `latest`, `current` takes one more round trip to a majority, and so does the clearance of an ended or excluded flight. A resend of an admitted plan takes one more local read.
