# `merge-parts` grounded a released flight, and restored an old reference

Status: fixed

Split flights were filed and amended with the real 0.3.0 and 0.2.0, and merged after the upgrade. No triple was freed, but:

- After 0.3.0's `amend --release-after`, which cancels the last parts, the group counted as incomplete. It could never be cleared or amended.
  A group whose own operator cancelled only its last parts is now merged on `--confirm`. It needs that because a failed extension can leave the same plans.
- After `amend --new-reference`, the union had the first reference, so a lookup by the current one found no active flight. It now has that of the first part's active version.

Two further cases freed nothing, but left a flight without a clearance:

- Only the part that was being flown states an exit, and the command required equal exits. The union now has the latest exit, which every amendment of that part
  must repeat anyway. It gains no triple by that, because the parts hold them all. If another exit has not expired, no single plan can state both, and the command prints the time from which it can merge.
- 0.2.0 stored no links, and the search followed one continuation of each full part. An extension shares its first parts with the shorter flight, so one of the two
  was omitted, and a cancelled short flight hid a complete extension. `UnlinkedParts` now builds the graph of all continuations. The complete paths from one first part are one
  group, as with links, and every other active part is listed as incomplete. The same search had omitted the rest of an extension that *replaced* the last part, and so offered an incomplete flight for confirmation.

If two first parts with one reference end in the same slot, no stored field says which later part belongs to which. Matching them by adjacent cells would be a guess for two aircraft on one route,
so the command lists all parts, and asks the operator to cancel or replace them.

**Test.** `MergePartsTest`, whose last four tests each failed before their fix.
