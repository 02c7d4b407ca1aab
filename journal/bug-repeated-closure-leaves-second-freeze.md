# A repeated closure left a second freeze

Reports: v4 flights 7, v4 flights 11, v4 console 13, v4 console 14
Status: fixed

Found by two independent testers (models). Each test is in `RepeatedClosureClusterTest`. The scripts of the first two rows showed their faults on 0.4.0, and pass.

| fault | cause | fix | test |
|---|---|---|---|
| A repetition 20 s earlier in one bound left two freezes | The tolerance applied only to both bounds together | Only a freeze that starts a minute or more after the request and the present is another closure | `repetitionWithOtherBoundsLeavesOneFreeze` |
| A change of permits dropped a resent extension | Any replacement counted as a reopening | Only one that lacks the freeze does | `delayedExtensionKeepsTheCurrentPermits` |
| A repetition with an earlier end left two, and reopening one kept the area closed | A window inside another was no repetition | It gets the longer freeze | `repetitionWithOtherBoundsLeavesOneFreeze` |
| A repetition after a permit made a second freeze without it | The permits had to equal the current ones | They may equal any version's, and the current ones stay. `--withdraw` spares their holders | `repeatedCommandWithdrawsNoFlightWithALaterPermit` |
| `declare` after an amendment left two | The ids of the flight's versions differ | Their `original_id` decides | `declarationAfterAmendmentExtendsOnlyThatOfTheSameFlight` |

Cost: the third row reverses [an earlier decision](repeated-closures.md#design). A short closure inside a long one with equal labels, area and reason is now that closure, as the manual said, so cancelling it lifts the long one.
The answer has the long window. The case left `keepsClosureThatIsNoRepetition`.
