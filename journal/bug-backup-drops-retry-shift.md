# An online backup drops the retry shift of a delayed flight

Reports: third ops 1
Status: fixed

An independent tester (a model), area operations, resent an excluded `max_delay_seconds` request after a restore, and it was admitted.

**Cause.** An online backup and an archive rebuild each plan from its JSON, which omits `retryShiftSeconds` so that no request can set it. No digest covers annotations.

**Fix.** A listed plan has the field `retry_shift_seconds` beside its content. Files that were written before still lack it; no release stored that annotation.

**Test.** `PlanFidelityTest` failed before. It fills the annotations by reflection, and fails if a new option has no sample.
