# The new matching of zones loses permits, or reopens too many zones

Reports: v5 airspace 1, 2, 3, 6 and 7
Status: fixed

An independent tester (a model) read [the new matching](zone-identity.md), and broke it in five ways with plain use. The seeded sweep had passed, since its model accepts fewer permits in any ambiguous case, and no activation ends in it.

| report | what went wrong | cause | fix |
|---|---|---|---|
| 1 | With renumbered rows, 15 missing zones were reopened despite a limit of 10 | A missing zone did not count if its reference was still in the file | It counts if that reference now continues another zone's closure |
| 2 | Withdrawing a later activation erased the permits and `binds_emergencies` | Any cancellation cleared the zone's ended closures, also one that was still in force then | A later plan of the zone outdates exactly the closures that had ended when it was filed |
| 7 | An ended activation overrode a later grant or revocation | Nothing outdated it while a later closure had permits, or another reference | The same rule, which also compares the label and the outline |
| 3 | A renumbered airport took over the closure of a crane inside it, and no longer bound emergencies | A closure without permits skipped the search for a closer rival | It is compared with the rivals that have permits |
| 6 | Adjacent zones that exchanged their names exchanged their permits | One shared border cell counted as the same zone | A name is ambiguous if both its old and its new outline are closer to those of other names in the file |

For 6, either half of that condition alone was rejected: a uniquely named zone that grows over a neighbour must keep its permits.
The first fix of 1 counted a moved zone that an earlier, defective run had already added; `defectiveFileReopensNothing` caught that.

**Tests.** In `ZoneIdentityClusterTest`: `renumberedRowsCountAsMissing`, `nextActivationGetsThePermitsOfTheLastOne`, and the rows "exchanged neighbors" and "row inside the next". They were not run without the fix; the tester's five scripts
showed the bugs, and pass now. Report 2 has only its script, because it needs an activation to end in real time.

**Cost.** A changed zone without permits is now compared with each changed zone that has some.

**The tester's leads,** each run as a test of `ZoneIdentityClusterTest`. All four showed.

| lead | outcome |
|---|---|
| A permit for only one of two activations passes to the next, if both have ended. In the other order, `binds_emergencies` vanishes without a warning | Fixed. Such a closure is *uncertain*: it causes the warning and passes on only `binds_emergencies`. `permitOfOneEndedActivationDoesNotPassToTheNext` |
| An ended zone loses its permits and `binds_emergencies` without a warning once another zone has its row number | Fixed in the same way. Keeping its exemptions was rejected, since a revocation by that reference would have missed it. `endedZoneWarnsAfterAnotherZoneHasTakenItsRow` |
| A `#2 NAME` with the same outline, which 0.4.0 added after a grant, gets the permit | Fixed: a closure with an order number keeps its own permits. `numberedClosureOfTheEarlierReleaseGetsNoPermits` |
| A held older sync can cancel a zone that a later one left unchanged | [Partly fixed](bug-unchanged-sync-leaves-no-record.md) |

By reading, an archive also ends the permits of an ended zone, because it removes the only plan that has them. The manual now says so.
