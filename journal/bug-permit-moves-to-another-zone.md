# A sync moved a permit to another zone

Reports: v4 flights 1, v4 clients 2, v4 public 1, v4 leads 6, K45
Status: fixed

Found by four independent testers (models). After a publisher inserted or removed an unnamed zone, a permit for a hospital cleared flights at an airport. A new zone `A (2/2)` got the permits of `A`, and a renamed zone lost its own.

Cause: permits followed the reference, equal names were numbered in file order, and a publisher's suffix was read as a part number.

Fix: [each closure is matched with the files](zone-identity.md). The readers keep the publisher's id, and `(2/2)` in a name becomes `(2 of 2)`.

Tests: `ZoneIdentityClusterTest.permitsFollowOnlyTheirZone` and `keepsTheClosuresOfTheEarlierRelease`, and `ClosureSweepTest`. The testers' scripts showed the faults on 0.4.0, and pass.

Cost: the first sync replaces each closure that 0.4.0 numbered, or stored without its id, by one with the new reference.
