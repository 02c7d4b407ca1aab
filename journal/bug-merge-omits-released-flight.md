# `merge-parts` grounded a released flight, and restored an old reference

Status: fixed

Split flights were filed and amended with the real 0.3.0 and 0.2.0, and merged after the upgrade. No triple was freed, but:

- After 0.3.0's `amend --release-after`, which cancels the last parts, the group counted as incomplete. It could never be cleared or amended.
  A group whose own operator cancelled only its last parts is now merged on `--confirm`. It needs that because a failed extension can leave the same plans.
- After `amend --new-reference`, the union had the first reference, so a lookup by the current one found no active flight. It now has that of the first part's active version.

Two cases stay, and free nothing. A flight whose first part alone has an exit is not merged. If 0.2.0 stored a flight and its extension, only one of the two is listed.

**Test.** `MergePartsTest.mergesReleasedFlightOnConfirmationWithItsLatestReference`.
