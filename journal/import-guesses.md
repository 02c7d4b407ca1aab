# What does the importer do where a file leaves something open?

Independent testers (models) found five imports that reserved or closed too little with exit code 0. Each had a warning, and a warning reaches nobody in
a pipeline. So we went through every warning, with one rule: a guess that could hold too little must cover both cases, or be refused with the option that settles it.
No autopilot was run. `UnstatedSettingsTest` has the cases.

| guess | decision | rejected |
|---|---|---|
| A download is complete | `PageCheck` reports a continuation marker, or a total above the file's count, as `NOT CLOSED` | Refusing the file: its own zones would stay open too |
| A DJI or Litchi mission takes off at its first waypoint | Refused until `--take-off-point` | Covering: the point can be anywhere. Accepting a closed loop: it says nothing on where the pilot stands |
| A Litchi mission lands at its last waypoint | A landing that may take no time, then a return. `--finish-action` narrows it | Litchi's hover, reverse and back-to-first never land, so no plan covers them |
| A MAVLink file without an airframe is a rotorcraft's | All airframes are covered. `--airframe` narrows it | The earlier inference from pitch and speed, which two equal files defeat. Its removal took five airframe states down to three |
| A VTOL lands and takes off as its item says | The approach and the horizontal take-off that `Q_OPTIONS` can select are covered | |
| A fixed wing lands at once after its return | 300 s of circling, or until `--end` | Refusing: that would refuse nearly every `.waypoints` file. The pilot ends the circling, so no duration is certain |
| One ground elevation suits all zones | Only within 2 km. Otherwise such zones close all layers, and `--ground-variation-m` narrows that | Reporting only skipped zones: a valley zone's upper limit comes out too low in the same way |
| A GPX route's timestamps are flight times | Refused with `--start` alone. Without `--start`, creation times are past, and the cluster refuses them | |
| A point inside a zone is a label | `NOT CLOSED` if it has a positive number under an unknown name | More word lists: they never end |

The price of the airframe rule was measured earlier: a public copter mission grew from 169 to 1,585 triples. One option gives the old size back, and nothing gives back a missed fixed wing.

## What an independent test found

A tester (a model) got exit code 0 and too small a closure in three further ways. Each has cases in `UnstatedSettingsTest` that failed before.

| input | cause | change |
|---|---|---|
| One park of 30 km from 900 m above sea level was skipped as above the ceiling. So was a distant summit, if no other zone had such a height | The 2 km were measured between the centres of those zones | They bound the extent of all closures |
| Seven usual page markers, such as `totalPages`, `nextToken` and `hasNextPage` | A list of 16 whole names | Patterns for continuations, item counts and page counts. A fractional `total` and an empty `next` no longer count |
| A point with `"500 meters"`, or with its number in a nested object | Five unit names, and one level | Any word is a unit, at any depth |

`--ground-variation-m` was also ignored for a flight, and is now refused. So are `--airframe rotorcraft` for a mission with VTOL commands, and `first-waypoint` for one with a `takeOffRefPoint`:
a script that passes them for every file would hold less than 0.3.0 did. In 600 random MAVLink missions, the default cover contained that of each airframe.

The markers remain a heuristic: a page without any is not detectable, and a complete file
with an unrelated `next` needs `--ignore-attributes`. Of 34 sample files, none that both releases accept had lost a cell, layer or slot since 0.3.0.

## The pipeline's exit code

`import | submit` returned 0 although a zone stayed open, because a shell reports the last command.

- Printing no plan would fail `submit`, but one bad zone would then keep a country's zones open.
- A last line with the error would break programs that read each line as a plan.
- So each plan carries `import_errors`, which is no part of its id. `submit` files the plans, and then exits with 1.

## Warnings that stay

They cover both cases already (daylight schedules, unreferenced limits, invalid polygons, curved legs, dates without times), repeat an option that the user gave
(closed lines with route options, `--start`), or skip what is no airspace (images, empty features, volumes above the ceiling).
A polygon's default role is a documented rule, and its result is visibly a flight or a closure.

Two limits remain. A route's attribute in an unknown language is ignored: GIS exports give nearly every route numeric attributes such as a length, so refusing
them all would refuse most files. And a flight's ground is level, since there is no terrain model.
