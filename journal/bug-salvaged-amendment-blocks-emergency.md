# After a salvage, a kept amendment makes emergencies and withdrawals fail

Reports: v6 tools 10
Status: partly fixed

An independent tester (a model) salvaged a cluster that had lost a flight's first version and kept its amendment. `submit --preempt` then refused an emergency in that airspace, and `close-area --withdraw` failed for the whole area.

**Cause.** `unless_started` follows a flight's earlier versions. The node skipped an archived one, but failed with 404 for a lost one.

**Fix.** It skips both, as the commands did. A majority confirms that the version is absent, and the request's own targets must still exist.

**Test.** `test_kept_amendment_of_a_lost_flight_can_be_preempted_and_withdrawn` failed without the fix. The tester's script passes.

**A second fix.** A second tester showed the first one's cost. If only the lost version showed that the flight had started, and the kept one began later, `unless_started` withdrew it.
From cluster version 6, such an amendment stores the start in `flight_start`, which 0.4.0 already reads, backs up and honours. `FlightStarts` computes it from the targets that the receiving node has read anyway. No id changes.
`test_flight_that_started_in_a_lost_version_is_not_withdrawn` failed without it. It costs one more decoding of an amendment, and of its targets before take-off; that was not timed.

The node judges by its service time just before the stamp. If the target's clearance time falls between the two, the amendment lacks the field, but its operator sent it before any clearance.

**Why no fix exists for the rest.** An amendment that was saved before the finalization has no such field. Its lost target may have started or not, and the surviving bytes are the same, apart from the target's hash.
Counting every such flight as started would refuse the emergency again, which is worse. The same test expects the bug for data of 0.4.0.
