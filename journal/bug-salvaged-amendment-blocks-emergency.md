# After a salvage, a kept amendment makes emergencies and withdrawals fail

Reports: v6 tools 10
Status: partly fixed

An independent tester (a model) salvaged a cluster that had lost a flight's first version and kept its amendment. `submit --preempt` then refused an emergency in that airspace, and `close-area --withdraw` failed for the whole area.

**Cause.** `unless_started` follows a flight's earlier versions. The node skipped an archived one, but failed with 404 for a lost one.

**Fix.** It skips both, as the commands did. A majority confirms that the version is absent, and the request's own targets must still exist.

**Test.** `test_kept_amendment_of_a_lost_flight_can_be_preempted_and_withdrawn` failed without the fix. The tester's script passes.

**Still open.** A second tester showed the fix's cost. If only the lost version shows that the flight had started, and the kept one begins later, `unless_started` now withdraws it. The flight holds no airspace at that moment.
Counting every such flight as started would refuse the emergency again, which is worse, so the fix stays. `test_flight_that_started_in_a_lost_version_is_not_withdrawn` expects the bug.
