# A fixed wing left its cells and layers

Reports: files 20, known 12
Status: fixed

Found by an independent tester (a model) of the importers. A reversal ended 160 m from the track where 95 m were held, and a `.waypoints` file lacked
the climb along the launch heading. It was already known that the vertical margin is below the error of a fixed wing, and that `hoehe` got only a
warning.

Cause: the turn radius ignored the angle and the speed, and `.waypoints` names no airframe.

Fix: a turn holds its chord at a radius that grows with the speed, and a fixed wing gets 5 m more above and below. A take-off pitch, a landing
pattern or a speed above ArduCopter's limit of 20 m/s marks a probable fixed wing, for which both airframes are covered. Attributes of routes are also checked against common words of other
European languages. No autopilot was run.

Still open: a slower fixed wing's `.waypoints` with a pitch of 0 is the same file as an ordinary copter's. Covering both would add a disc of ten times the
take-off height to every copter mission. We tried that from 12 m/s, and undid it: an independent tester (a model) of the importers showed a public copter mission
that grew from 169 to 1,585 triples. The import now reports the airframe that it assumes. No word list is complete either, and refusing every unknown attribute would refuse most GIS exports.
`lower_limit` stays unread, but its polygon takes all layers.

Tests: `MissionCoverTest` and `AttributeCheckTest`. Cost: a wider cover, and so a new plan id. A fixed wing now holds at least two layers of 30 m.

## In 0.4.0

Every airframe is now [covered by default](import-guesses.md). An unknown attribute of a route remains a stated limit.
