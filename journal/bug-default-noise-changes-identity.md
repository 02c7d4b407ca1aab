# The default noise level changes a plan's identity

Reports: backup 11, backup 13, known 9, reviews 3
Status: fixed

An independent tester (a model) of backups lowered `default_noise_db` from 70 to 65. A flight of 65 dB then got the verdict of the same flight at 70
dB, and a resent flight that stated the old default was booked again. After the upgrade from 0.1.0, a flight of 70 dB was taken for its silent twin (a
known issue), and the dry run of a withdrawn flight said `active` under an id that no plan has.

An id omits a stated default, so after a change one id suits several plans, and one plan has several possible ids. The lookup did not compare the
content under the plan's own id, nothing recorded the earlier defaults, and the dry run read the replacement under the computed id.

`PlanIdentity` now decides for the engine, dry runs and delayed flights. A stated and an absent level are the same plan only if that level has been
the default since the saved plan's position, and never if the saved plan is silent by rule version 1. A new plan whose id is taken is saved under the
id that hashes its level. A successor's airspace records each earlier default in `earlier_noise_defaults`, which backups carry. No stored id or
verdict changes.

Tests: `DefaultNoiseChangeTest` and `NoiseAliasTest`. The costs, unmeasured, are one more lookup for a plan that states the default and for a dry run,
and one hash for each earlier default.

An independent tester (a model) of reviews found a gap. A flight of 65 dB was resent without a level once 65 was the default. After a second change to
60, the same flight at 60 dB took the id without a level, so the next resend got that plan's id. A new plan that states the default now also gets the id
that hashes its level if it would hide such a plan. `DefaultNoiseChangeTest` has the case. The cost, unmeasured, is one lookup for each earlier default.

A default that 0.2.0 lowered left no record. On such a cluster, a plan that was saved without a level, and is resent with the old default stated, is
still a new plan.
No fix is possible: a cluster whose default fell from 70 to 65 stores the same plans and airspace as one whose default fell from 75. The resend
with 70 dB must be the same plan in the first, and another plan in the second.

We checked that on a cluster that 0.2.0 had reconfigured. Neither the successor's history nor its identity files nor its cluster directory have the old level; only the predecessor's `airspace.json` does, and nothing
refers to that directory. Taking every higher stated level for the old default would give a flight of 75 dB the admission of one that counted as 70. Adding `earlier_noise_defaults` to the file by hand
did not help either: a node refuses an edited airspace.

## In 0.4.0

Only the administrator has the old level, so `reconfigure airspace` now accepts stated `earlier_noise_defaults`, and that is an upgrade step. `test_upgrades.py` follows it.
Since 0.5.0 [such a resend is refused](bug-data-of-0-2-0-needs-upgrade-steps.md) without that step. The upgrade cannot stop by itself: such a cluster looks like any other that 0.2.0 restored or reconfigured.
