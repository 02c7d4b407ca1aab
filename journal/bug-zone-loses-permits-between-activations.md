# A zone lost its permits between two activations

Reports: v4 flights 4
Status: fixed

Found by an independent tester (a model). A dated zone ended, and its next activation had neither its exemptions nor `binds_emergencies`.

Cause: a sync skipped ended closures. Fix: the next activation replaces the zone's last closure, unless a cancellation followed that. `skyway permit` now changes such an ended closure too; otherwise nobody could revoke a permit in between.

Test: `ZoneIdentityClusterTest.nextActivationKeepsThePermitsOfTheEndedOne`. The tester's script showed the fault on 0.4.0, and passes. No cost.
