# A suspended operator cannot amend a flight in the air

Reports: known 19, later security 7, later flights 4, later amend 6
Status: fixed

The project's earlier reviews recorded that a suspended operator's drone could not land early, leave a closure or declare an overstay. A
suspension refused every request at its authentication.

The calls that these need now pass: submissions, dry runs, reads of its own plans by id, reference or area, and the airspace, topology and time.
The token keeps only its scopes for its own plans. `SuspensionCheck` permits a plan only if every flight that it names has started, and it adds no
airspace but an exit or a contingency. Clearances and feeds stay refused.

Two independent testers (models) booked a new, distant flight by stating an exit. An exit now needs another operator's freeze over its position and a flight
that has not ended, and its new cells lie within 6 of a frozen cell of the route. A third tester booked distant cells by freezes of another layer, so only the frozen
cells of the exit's layer that are connected to its position count.

Test: `SuspendedFlightClusterTest`. `FinalRefusalTest` used `/v1/cluster` as a refused read, and now uses `/v1/status`.

Cost: none for other operators.
