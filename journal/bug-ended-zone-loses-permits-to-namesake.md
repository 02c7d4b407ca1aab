# An ended zone loses its permits when a namesake changes

Reports: a lead of v6 late
Status: fixed

An independent tester (a model) read this, and a test then showed it. `Stadium [west]` has ended and left the file, so its namesake is renamed to `Stadium`. Any replacement of that one took the permits from the next activation of `west`. Its cancellation also took `binds_emergencies`, without a warning.

**Cause.** A replaced closure is listed without its content. If only one of two references had a qualifier, the sync took them for one zone, whose revocation the ended closure may have missed.

**Fix.** It reads such a closure, and ignores it if it shares no cell with the ended one. Only the run that has the ended zone's next activation reads.

If the namesake takes the ended closure's *own* reference, the zone still gets a warning instead of its exemptions. A revocation by that reference [would have missed it](bug-zone-matching-regressions.md).

**Test.** `ZoneIdentityClusterTest.endedZoneKeepsItsPermitsAfterANamesakeChanges`.
