# A split flight stays half booked

Reports: clients 11, clients 12, clients 31
Status: fixed

An independent tester (a model) of the clients found three cases in which submitting a file again neither completed nor cancelled its
flight: the first part used up the operator's quota, a part had preempted a flight, or the authority had withdrawn a part.

`SplitFlight` concluded the flight's state from one answer, and knew the parts only by the ids of the file's plans. It now reads each part,
with `--preempt` under the id that it was booked with, and cancels the active parts of an incomplete flight. A 429 gives exit code 4 if the
run filed a part, since an overload may pass, and otherwise cancels the flight.

After a refusal, another run may still complete the flight. So the cancellation has `unless_started`, and for a flight that has started the
command prints the `cancel` line instead.

Tests: `SplitFlightClusterTest.runWithoutProgressCancelsIncompleteFlight`, `cancelsPartThatPreemptedInEarlierRun` and
`cancelsIncompleteFlightWithWithdrawnPart`.

Cost: an overload that outlasts two runs cancels the flight, which then needs a new reference.
