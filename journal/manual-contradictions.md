# Contradictions in the manual of 0.4.0

An independent tester (a model) listed 19 contradictions among the brief, the interface and the manual, and the statements that a rewrite had dropped. Each was compared with the code by reading.

| # | subject | outcome |
|---|---|---|
| 1 | Progress on any majority side | [Partly fixed](bug-majority-waits-for-attestation.md). The promise stays, and the known issues name the waits |
| 2 | Urgent requests in an overload | Fixed in the code, as far as the known issues do not say otherwise |
| 3 | A plan can be saved without an acknowledgement | No fix exists, since an answer can be lost. [Deadlines](request-deadlines.md) bound it, and the interface says so |
| 4 | Only conflicting plans wait | The README now says that of verdicts. Every plan needs the watermarks, which overlap its round trip |
| 5 | `local` reads on a minority side | [Partly fixed](bug-local-read-needs-home-of-core.md) |
| 6 | Rolling back a node whose digest differs | `can-stop` ignores that node's own digest. The manual now starts with it, and states the condition |
| 7 | Lost sessions and revoked tokens | Each remainder is a known issue, and `revoke-tokens` names its exception |
| 8 | A second first start | [No fix exists](bug-recreated-machines-start-second-history.md) |
| 9 | Resending plans of 0.2.0 | [Open](bug-data-of-0-2-0-needs-upgrade-steps.md) |
| 10, 11, 14, 15, 17, 19 | `original_id`, "withdrawal", `target_inactive`, filing in another's name, suspended operators, restarts | The manual now states the code's rule. An emergency must [repeat its exit](../CHANGELOG.md) too |
| 12 | Sizes | The limits are different ones, and the manual now has all |
| 13 | Shard isolation | [Fixed](bug-pending-plans-refuse-independent-ones.md) |
| 16 | Scope `read`, and old windows that a target holds | The manual extends the interface, and refuses nothing that it permits |
| 18 | The heap in Kubernetes | The chart's comment was wrong |

## Statements that are back

| statement | evidence |
|---|---|
| In a rolling restart the other nodes refuse nothing | `DeploymentTest.refusesNoPlanOnOtherNodesDuringRollingRestart` |
| A plan is judged and explained under its position's configuration | `ConfigurationClusterTest` |
| Maintenance keeps ids, positions and verdicts | `MaintenanceChainTest` |
| A salvage can be repeated, and refuses different histories | `test_salvage.py`, `SalvageInputTest.refusesForkedDisk` |
| Concurrent syncs open nothing that all their files close, and an unchanged file saves nothing | `ZoneSyncClusterTest`, `ZoneIdentityClusterTest` |
| Private keys are readable only by their owner | `InitCommandTest` |
| The console shows text as text | `ConsoleTest` |
| `filed_at`, reviews, invalid key files, the clients' tokens, threads and timeouts, `submit`'s validation, and the exit code of `cluster status` | Read in the code |

These were not checked, and are still absent: the record of a passed slot, 0.25 s of delay for a costly plan, reads in a shard's outage, and equal plans from `POST /v1/flights` after an upgrade.
