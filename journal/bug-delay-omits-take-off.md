# A delay after a change of the flight's end omits its take-off

Reports: retest flights 2
Status: fixed

An independent tester (a model) of the last fixes extended a flight in the air by 300 s with `amend --route`, and then delayed it by 600 s. The first 300 s after the new take-off
were not reserved, with exit code 0. The same happened after `amend` had recorded the total of another client's shift. By reading, a release in the last leg moved the earlier legs likewise.

**Cause.** `Amendments.restoreRoute` took every change of the end for a shift if the remainders matched. In the last leg, a shift and a change of the end have the same bytes.
And it applied a total that was only recorded as a second shift.

**Fix.** If both readings match and no total decides, the restored route has the passed slots of both. An amendment that keeps the end moves nothing, and its total marks the
amendment before it as a shift (`RouteReader`). For the same reason, a possible extension of a part no longer counts as another client's delay, which had made `--shift-s` skip that part.

**Cost.** After a shift in the last leg without a total, as of every unsplit flight, a delay that brings passed slots back can reserve them for longer, by up to that shift.
These slots can exclude the delay, or take a full plan over the limit of triples; the flight then stays as it was.

**Test.** In `ShiftHistoryClusterTest`, the three cases `delayAfter...` and `extensionInAirIsNotTakenForBegunDelay` failed before.
