# The importer refuses what it does not understand

## Problem

Of 26 small inputs, each modelled on a public file or a standard, 8 held too little airspace with exit code 0, 5 closed too much, and 13 were
refused. The readers looked for what they knew and skipped the rest: every MAVLink command above 95 but six, `gx:altitudeOffset`, a survey
without items. A deny-list is wrong for each name that its author has not met.

## Options

| Option | Result |
|---|---|
| Extend the deny-lists | Fixes these inputs only. Not built |
| Allow-lists everywhere | GeoJSON properties are free-form, so nearly every GIS export would be refused. Not built |
| Allow-lists wherever a format defines the names, and a check of free-form names (chosen) | 23 inputs give the expected cells, and 3 a refusal that names the cause |

A free-form attribute is refused if its name suggests a quantity that nothing else determines, and otherwise reported. That check is an
English word list, and the weakest part: `hoehe` gets only a warning.

## Decisions that follow

- **One radius for each waypoint** models loiters, cut corners, a fixed wing's turns, DJI's curves and a structure scan's offset. A leg covers
  the hull of its two circles, and its length may differ by their radii.
- **Where autopilots differ, both readings are covered:** the speed of a return, and the position of a take-off. An altitude of 0 is refused
  where the readings differ and the file does not name the autopilot.
- **A bad zone** is reported and omitted with exit code 0, so that `import && submit` still closes the others. A bad flight fails the file,
  as does a bad zone in `close-area --area`, which acts at once.
- **Libraries.** Jackson reads CSV and its encodings, JTS repairs polygons, and the JDK reads XML and ZIP. KML, WPML and GPX use the DOM,
  because an allow-list must see the elements that a binding would drop.
- **A split flight** keeps its reference in all parts. A reference is not a key, so `submit` joins only a plan that follows a full one. It
  dry-runs all parts, sends a failing one first, and cancels the rest. This is compensation in the client, not a transaction: after a crash, parts stay
  active until the file is submitted again.

Command and vehicle numbers were checked against MAVLink's message definitions, the expansion of scans and landing patterns against
QGroundControl's source, and WPML against DJI's Cloud API documentation. No autopilot was run. These values are estimates: 5 s for a camera
action, 120 s for a panorama, 5 to 15 m/s for DJI's return, a launch gradient of 1 in 10, and a cubic spline for DJI's unpublished curve.

## Checks

Eight inputs were rewritten in 183 ways (encodings, separators, title rows, number spellings). None changed cells, layers or times silently. Two
rejections were needless and are fixed: an extra CSV column, and JSON numbers in strings.

Thread CPU time on a shared, busy machine, as the range of three runs after one warm-up:

| Input | Entry point | ms |
|---|---|---|
| Route of 3 km | `CoordinateConverter` | 1.3 to 2.0 |
| Route of 100 km | `CoordinateConverter` | 37 to 66 |
| Route of 4,900 points, near the size limit | `CoordinateConverter` | 132 to 189 |
| Polygon of 2,500 vertices, refused at the triple limit | `CoordinateConverter` | 156 to 182 |
| Ring of 2,500 vertices, refused at 1,000 crossings | `CoordinateConverter` | 27 to 51 |
| GPX of 1,000; 10,000; 100,000 points | `Importer` | 42 to 73; 271 to 683; 2,328 to 2,951 |
| 500; 5,000 zones | `Importer` | 221 to 234; 2,061 to 2,284 |

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

`--reference` labels every plan. Without it a plan has its feature's name, and an unnamed flight also a checksum of its geometry.
A repeated name, or a flight that would merge with an earlier one, becomes `#2 NAME`. To fly one file with several aircraft, give each its own reference.

| Format | Becomes | Notes |
|---|---|---|
| GeoJSON lines | Flights | A third coordinate is above the WGS84 ellipsoid, unless all are 0. Properties: `name`, `start_time`, `end_time` |
| GeoJSON polygons | Closures of all layers | For heights use ED-318's attributes, or `lower_limit_altitude`, `_unit` and `_alt_ref` and their `upper_` forms; `lower_limit` and `upper_limit` are ignored |
| KML, KMZ | Flights | Polygons are read only with `--polygons`. Links are followed only within the archive |
| GPX | Flights | Pass `--ground-elevation-m` if `ele` is the aircraft's, or `--altitude-m` if it is the terrain's. With `--polygons closure` a track is an outline, whatever its `ele` |
| QGroundControl, Mission Planner | A flight | It must end with a landing or a return. A file that names no airframe is covered for all; `--airframe rotorcraft` reserves much less |
| DJI WPML | A flight | `finishAction` must be `goHome` or `autoLand`. Without `takeOffRefPoint` it needs `--take-off-point` |
| Litchi CSV | A flight | It needs `--take-off-point`, and must finish with a landing or a return home. Both are covered, unless `--finish-action` names one |
| ASTM F3548 | Flights or closures | A `constraint` envelope, `type` or `geozone` marks a closure. Each array of volumes, or of elements with an `ordinal`, is one flight. A line inside its cells is skipped |
| ED-269, ED-318 | Closures | `NO_RESTRICTION` and `USPACE` zones are skipped. A daylight or blank schedule is closed day and night. One that starts at 24:00 is closed from both midnights of its day |
| FAA flight restrictions (XNOTAM) | A closure for each notice | Daily times are closed day and night. A limit above sea level is unbounded without `--ground-elevation-m` |
| FAA UAS facility maps (GeoJSON) | A closure for each airport | It closes the layers that reach above `CEILING`. A lower flight still needs the FAA's authorization |

In a file with closures, or with `--polygons closure`, every geometry is closed or reported. The `--area` option of other commands reads the same
files, whatever their heights, times and restrictions.

| Geometry | `import` | `--area` |
|---|---|---|
| Invalid polygon | Every ring is closed, except holes that lie inside the first. A ring may reach a hole of up to 80% of its area by a cut line | The same |
| Line that ends within a tenth of its length from its start | A flight with `--altitude-m` or `--speed-mps`. Otherwise closed, or `NOT CLOSED` if it has heights | Its interior |
| Other line | A flight, or `NOT CLOSED` if it is no valid one. With `--polygons closure`, a flight needs `--altitude-m` or `--speed-mps` | Refused |
| Point with an attribute such as `radius` or `buffer`, or a number under an unknown name | `NOT CLOSED`: use a polygon or ED-318's `extent` | Refused |
| Other point | Skipped as a label inside an area or on a route. Elsewhere `NOT CLOSED` | Its cell |

| Item | Limit |
|---|---|
| Closure | 10,000 [index entries](../docs/api.md#limits), and 50,000 listed cells and parents, for each plan. The rest goes to further ones, labelled `NAME (1/3)` and so on |
