# A sync restores a revoked permit, or undoes the authority's cancellation

Reports: v6 tools 1 and 2, v6 late 3 and 4
Status: fixed

An independent tester (a model) found both with plain use.

1. A zone has two activations and a permit. The first ends, the permit is revoked, and the authority cancels the zone. The next sync closed it with the permit again, and the operator's flight was admitted. A rename and its reversal did the same.
2. A sync was resent after the authority had cancelled one of its zones. It closed that zone again, without a `defect`.

**Cause.** `SourceHistory` inferred a zone's history from the source's *unreplaced* plans. A cancellation by another operator, or with another reference, is none of them, and it removes the closure that it replaces from that listing too.

| option | why not |
|---|---|
| Let `permit` also change ended closures | It misses the console and plain requests, and does nothing for the second case |
| List all plans with their content | A source that changes daily would send weeks of outlines in each run |
| Ask only for the zones that need it | A first sync would make one request for each zone |
| **List all admitted plans without content, too** | Chosen. Each entry has the time and id of its replacement |

**Fix.** An ended closure passes on no exemption if another closure with its label was replaced after it had ended; the sync warns instead. A zone whose last closure was replaced from outside the source after `as_of` is a later change.
Replacements within the source do not count there, because an interrupted first attempt may have renamed that closure.

**Test.** `endedActivationRestoresNoRevokedPermit` and `resendUndoesNoCancellationFromOutsideTheSource` in `ZoneIdentityClusterTest` failed without the fix, except the row "rename", which only the tester's script showed. All three scripted cases pass.

**Cost.** One more listing in each run, with an entry for each version of the source's zones since the last archive. It was not timed.

**Retest.** A second tester read two faults of the fix. A resend still undid the cancellation of one of several activations. And any change of `NAME [east]` made the ended `NAME [west]` lose its permits, because only labels were compared.
Both are fixed; the tests are `resendUndoesNoCancellationOfOneActivation` and `changeOfANamesakeLeavesThePermitsOfAnEndedZone`.
