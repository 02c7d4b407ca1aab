# The importer's fixes left areas open, stalled a conversion and refused routes

Reports: imports 3, imports 5, imports 6, imports 7, imports 9, imports 10, client 4, final 1
Status: fixed

An independent tester (a model), area imports, checked the importer's fixes. Those fixes had caused all of these but 10.

| report | how it showed | cause and fix |
|---|---|---|
| 5 | A zone closed two of its four layers. | An ED-318 limit without a unit inherited feet, but metres are its default. The lower limit now takes the inherited unit and the upper one metres, which covers both readings. |
| 9 | `--area` left the middle of a GPX track open. | Closed segments were joined into one ring. Each is now an outline. |
| 6 | A point with `style.radius` closed one cell. | `style` exempted the word `radius`. Only `marker`, `icon` and `acceptance` do now. |
| 10 | An open outline under `--polygons closure` became a flight without a message. | It is now reported, unless an option of routes is given. |
| 3 | A conversion of 64 KiB took 27 s. | Each feature checked its collection's attributes again. The result is now kept. |
| 7 | `linewidth` and `acceptance_radius` were refused as sizes. | They are exempt. |

Three more files of report 7 held too much or were refused:

- A copter's `.waypoints` with a take-off pitch was covered as a fixed wing too. The pitch is now ignored at 5 m/s or less, the lower bound of ArduPlane's `AIRSPEED_MIN`.
  Above that the file allows both readings, so both stay covered.
- F3548 volumes that are each wrapped in an array's element became separate flights. Elements with an `ordinal` are now one flight. Others may be several aircraft, so they stay
  separate, and a message says so.
- F3548 `extents` beside a centre line were refused. A line that adds no cell to the flights is now skipped.

**Test.** Six methods of `CompleteClosureTest` failed before. So did `Volume4dLayoutTest` and `MissionCoverTest.ignoresThePitchAtASpeedThatNoFixedWingFlies`.

**Cost.** A zone in feet whose unit stands outside its limits closes more layers than it needs.

My fix of 9 took each narrow arm of one continuous outline for a ring, and left the centre open, as a tester of the area client found. Segments that continue each other are now joined first
(`coversCentreOfOutlineWhoseSegmentsAreNarrowArms`). A further tester showed that two opposite laps then cancel, so a closed segment is also an outline by itself
(`coversCentreOfTwoLapsInOppositeDirections`).
