# A split flight is cleared although another part is frozen or withdrawn

Reports: record 4, flights 10, flights 11, followup 1 to 5, apps 4, later record 4, later flights 1, later flights 2, later flights 5, later flights 9, later amend 3, later amend 9
Status: fixed

An independent tester (a model) of recorded histories froze and then withdrew the second half of a survey. The clearance of its first part
stayed `true`, because the node read one plan, and parts had no link.

`import` and `submit` now give each part `flight_parts`, which the id omits. Testers showed that this list is not enough. A route that is
submitted again with a later end shares its first parts, which keep their first list. A part that is given `replaces` has another id than
its list says. Parts of 0.2.0 have no list. We tried to give an extension its own plans by `retry_count`, and undid that: it booked some
resent parts twice, and excluded an extension by its own first part.

The node now lists the plans with the flight's reference (`SplitFlightFinder`), and relates them (`PartIndex`): by every list that names the
plan or one that it amends, and without a list by a full part that ends where the next begins. A closure over any of them denies the
clearance. One route must be admitted whole, and a withdrawn part counts unless a whole route without it was filed later. A part that its
operator cancelled only shortens the flight.

Testers found four more mistakes, which are fixed. `submit` overwrote a valid list with the parts of one batch. An unsaved first part was taken
for an ended one. Another airborne flight with the reference counted as a part. A route counted as whole after an incomplete extension had replaced
its end.

Another tester found two, which are fixed. An amended part was related to a part of another list; it now keeps the list of its target. And a flight under a closure was
cleared, because we had let any node of a shard without a majority answer the listing, to keep clearances available (later flights 2). That node may lack a part, so such a
clearance now gets 503.

Tests: `SplitClearanceClusterTest`, `WithdrawalOutageTest` and `AmendmentClusterTest`.

Cost (unmeasured): every clearance reads the flight's earlier plans and the active plans in its first slot. That of a split flight also lists 30
days of its reference, which for parts without links needs a majority in every shard, and does the work of all its parts.

The last part of a flight without links looks like any flight, and the node found the others only through an active part before it. If that was withdrawn, the last
part was cleared. `PredecessorFinder` now lists the reference in the flight's own partitions, without waiting for undecided plans, and looks for a full plan that ends where the flight begins.
The tester's script failed before and passed afterwards; `SplitClearanceClusterTest.lastUnlinkedPartIsNotClearedAfterWithdrawalOfOthers` has the case.
The cost, unmeasured, is one listing for each clearance. A separate flight that continues a withdrawn full plan with its reference is denied too.
An independent tester (a model) found that an excluded plan also denied the next flight, so only an admitted one counts (`excludedFullPlanIsNoPartOfNextFlight`).

**Open in 0.3.0.** Of a reference with 256 or more plans there, only those filed within 60 s of the flight are searched. Otherwise every clearance of an operator with a constant reference would read
30 days of its plans. The history of the area is no cheaper: its index has a zone's whole day. By the code, a flight that consists exactly of the leading parts of an incomplete one is denied, because
submitting it saves nothing.

**Fix in 0.4.0.** A flight is one plan, so a clearance looks up no reference. `skyway merge-parts` joins the parts that earlier releases saved. Tests: `TakeOffTest`, `MergePartsTest`. See [the amend call](amend-call.md).
