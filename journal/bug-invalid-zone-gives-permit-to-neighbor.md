# While a zone is invalid, its permit passes to a neighbour with its name

Reports: v6 tools 7, v6 late 1
Status: fixed

An independent tester (a model) made one zone invalid, and added another with its name that shared a few border cells. The new zone was closed with the first one's permit.

**Cause.** The invalid feature is not counted, so the name looked unique. One common cell then allowed the union of both outlines with the permit.

**A first fix** formed that union only if the zone keeps most of its closure's cells. A second tester passed it with an *ended* closure, and with a namesake that surrounds the invalid zone.
No share of cells can tell such a namesake from an enlarged zone, which must keep its permits beside an unrelated invalid one.

**Fix.** The importer reports the label of each error. `OmittedZones` then withholds the exemptions, with a warning, wherever an omitted zone could change the match:

| the zone's outline | it gains no exemptions if |
|---|---|
| has changed | an error's label equals its own, apart from numbers, since rows may have been renumbered |
| | an error has no label: an unreadable file, a missing page, a UTM constraint, or more missing zones than the limit |
| | an invalid zone's closure is closer to it, as after an exchange of names |
| | it keeps at most half of its closure's cells |
| is the same, at other times | it has an id, and an invalid zone has its name |

Counting the invalid labels as namesakes was rejected: a zone with one invalid volume would change its reference, and unreadable files would still need a rule.
An ended closure now survives such an addition as *uncertain*, so its own zone later gets a warning and `binds_emergencies`.

**Cost.** A changed zone beside an error of these kinds has no exemptions until the files are corrected, or the permit is granted again.

**Tests.** `permitOfAnInvalidZonePassesToNoZoneAroundIt` and the three tests after it in `ZoneIdentityClusterTest`, `ZoneImporterTest.errorHasTheLabelOfItsZone`, and `ZoneSweepTest`.
