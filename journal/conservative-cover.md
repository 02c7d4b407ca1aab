# From shapes to cells

## Problem

A cell that an imported flight touches but does not reserve is a conflict that Skyway cannot see. The cover must never
miss a cell, must not be much larger than needed, and must answer promptly for any input.

## Options

1,000 random star-shaped polygons of 30 m to 3 km radius, resolution 9, against 2,000 sample points an edge (14,054
sampled cells). One run without warm-up on a shared, busy machine, so the times are rough. The last row includes JSON parsing.

| Method | Cells | Sampled cells missed | Polygons with a miss | Time a polygon |
|---|---|---|---|---|
| H3 `polygonToCells` (cell centres) | 7,931 | 6,123 | 977 | 0.1 ms |
| H3 `polygonToCellsExperimental`, overlapping | 14,057 | 0 | 0 | 0.5 ms |
| Breadth-first search with JTS distances (chosen) | 14,077 | 0 | 0 | 1.5 ms |

The usual H3 call misses 44% of the cells. The experimental call is as correct here and faster, but it takes polygons
only, has no margin, and cannot be stopped at a cell budget. The search treats points, circles, segments and polygons
alike, as a geometry with a margin, for 0.14% more cells. Import is not on the critical path: a polygon of 48 plans
(about 470,000 cells) took 4.6 s including JVM start. A continent is refused from its area, before any search.

## Decisions that follow

- **Edges.** GeoJSON edges are straight in longitude and latitude; flown legs are great circles. The margin includes a bound
  on their distance, so both are covered: about 2 m for a 10 km edge at 47°, and 230 m for 100 km. The cost is that a
  single leg of several hundred kilometres can exhaust the cell budget and be refused.
- **Invalid polygons** become their convex hull, with a warning. Refusal would lose a national file to one bad ring. Repair
  must find every self-intersection, of which there can be quadratically many. Not measured.
- **Heights.** Sea level and the ellipsoid differ by tens of metres, more than a layer. With no geoid or terrain model,
  `--ground-elevation-m` is defined in the file's own reference, and a file with both is refused.
- **GeoJSON polygons default to closures.** An operator who meant a reservation gets a 403. With the other default, an
  authority that meant a closure would get "admitted" and close nothing.
- **Zones** of all layers are freezes, which flights cannot block. A freeze has no layers, so others are caps of 0.

Three of these were later reversed. The convex hull closed the airspace between two separate rings, so polygons are repaired, up to 1,000
crossings. The edge margin ignored the bearing and closed 11,418 cells for a strip along a meridian, so a long edge now adds only the area up to its great
circle. Freezes gained layers, so every closure is one. See [import-allow-lists.md](import-allow-lists.md).

## Checks

`ConservativeCoverTest` samples routes every 2 m, polygons and circles, including pentagons and the antimeridian. Eight
public sample files were rewritten in 320 ways (encodings, line ends, number and date spellings). None changed cells,
layers or times silently. One rejection was wrong and is fixed: the offset `+0000`.

## The cover of a route as built

- A route includes the climb from the ground at its first point and the descent at its last. A leg that changes height
  holds all the layers between. A return to launch holds every layer up to the ceiling.
- Each part of a route is held from its earliest arrival (highest speed, instant climbs) to its latest departure (lowest
  speed, climbs and descents at 1 m/s or a lower commanded rate, all holds).
- A mission's speed lies between its hover and cruise speeds until a command sets it. A return covers all three, and DJI's
  also 5 to 15 m/s. A track covers both its timestamps and `--speed-mps`.
- A fixed wing or VTOL holds at least 80 m around each waypoint. A `.waypoints` file does not name the aircraft, so pass
  a fixed wing's turn radius as `--horizontal-margin-m`.
- An edge covers both the great circle and the straight line in longitude and latitude.
- Rings may be open or closed, in either winding. An invalid polygon covers its rings and the areas that they enclose.

Heights relative to the take-off point count from the ground there. With `--ground-elevation-m`, those of `.plan` and
`.waypoints` files are converted through the home position's elevation.

| Input | `--start` | `--end` |
|---|---|---|
| Route | The take-off. Default: the file's | The latest landing: the route is held for any delay that still lands by then. Without a speed, all of it is held for the whole window |
| Volume4D flight | Alone: shifts all volumes so that the first starts then | With `--start`: every volume takes that window |
| GeoJSON polygon | Overrides `start_time` | Overrides `end_time` |
| Zone | Cuts its periods. Default: now | Cuts its periods |
