# An emergency's verdict did not say that its closures were unread

Reports: K8
Status: partly fixed

Found by reading. A verdict lists the closures that an emergency crosses, unless their read fails or takes 1 s. JSON then has no `closed`, which differs from an empty list. But gRPC and `skyway submit` showed the same as for no closure.

**Fix.** The gRPC verdict has `closed_is_unknown`, and `submit` prints `MAY CROSS`. No answer claims an empty list that was not read.

**What stays.** The list can still be missing. Waiting for it would [withhold an emergency's verdict](final-clearances.md), and an error would hide that it is booked. The clearance, which precedes the take-off, always has the list.
No answer can have both properties while the read fails. `GrpcApiTest.separatesUnreadClosuresFromNone` fails that read, and expects the missing list.

**Tests.** `GrpcApiTest.separatesUnreadClosuresFromNone` and `PlanTextTest`. They use the new field and method, so they were not run before the change, and no slow read was staged on nodes.
The first version flagged a *complete* list, which made a submitted verdict differ from the same one when read.
