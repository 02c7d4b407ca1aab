# A drone's exit is excluded by another part of the same closure

Reports: clients 27, flights 12
Status: fixed

An independent tester (a model) of the clients closed an area of 20 km radius, which takes two plans. A drone's shortest way out crossed
their border, and was excluded: an exit passed only the freezes that contain its position.

The node that receives an exit now looks up the freezes over its position and route (`ExitResolver`). Parts of one closure have the same
operator, terms and layers, and references `NAME (i/n)`. The node stores their window with the plan, outside the id, and the rule lets the
exit pass freezes with that window. Stored plans have no such window, so their verdicts stay. If another freeze on the route has exactly
the same window, the node stores none, and the exit is excluded. Such a freeze that is filed between the lookup and the exit is passed too.

A tester of this fix found that the window of a closure without an end was printed with one that no client reads, which broke backups.
It is now omitted, as in the closure itself.

Test: `AirborneClusterTest.exitPassesOtherPartsOfItsClosureAndNoOtherFreeze`.

Cost: data format 3, and one more round trip to a majority for a plan whose exit has not ended.
