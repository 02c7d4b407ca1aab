# Margins around imported flights

## Problem

Covers were exact. Two routes that crossed at 59.9 and 60.1 m were in different layers, so both were admitted at full capacity. The
same held for landings 2.2 m apart across a cell edge, and for consecutive slots.

## Sources

| Tolerance | Value | Read in |
|---|---|---|
| Distance at which a waypoint counts as reached | 10 m | PX4's default `NAV_ACC_RAD` |
| Horizontal position error that starts a failsafe | 5 m | PX4's `COM_POS_FS_EPH` |
| Height error at which a waypoint counts as reached | 0.8 m, and 10 m for a fixed wing | PX4's `NAV_MC_ALT_RAD` and `NAV_FW_ALT_RAD` |
| Vertical GPS error that is accepted | 5 m (8 m and 20 m in other versions) | PX4's `EKF2_REQ_EPV` |
| Clock error of a service supplier | 5 s | ASTM F3548's `TimeSyncMaxDifferentialSeconds` |

The values come from public copies of PX4's parameter files and from implementations of F3548. The text of F3548, the current GPS
performance standard and the SORA guidance were not available, so no default rests on them.

## Decision

- **15 m horizontally:** the acceptance radius plus the position error.
- **10 m vertically:** above a multicopter's sum of 5.8 m, and equal to a fixed wing's acceptance alone. A fixed wing's sum is 15 m,
  but with that margin no height fits in one 30 m layer, which halves the airspace's capacity. With 10 m, the middle third of a layer fits.
- **5 s:** the clock error. A route already spans its earliest and latest times, and `--end` states a delay.

Closures get no margin: the flight's margin already keeps it away, and a second would close more than the authority published.
F3548 volumes get margins although their authors may have added some, because the file does not say so.

A take-off exactly on a slot boundary now also holds the slot before it. The loss of capacity under realistic traffic was not measured.

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

A polygon without heights is reserved from the ground to `--altitude-m`, or else in all layers.
A route includes its climb and descent, at `--climb-mps` and `--descent-mps` (default 1 m/s) or a mission's lower rate. Each part is held from its earliest arrival to its latest departure.
Where autopilots read a command differently, the plan covers each reading that the file leaves possible.

| Part | Allowance |
|---|---|
| Stops and corners | Braking and accelerating at 1 m/s². A DJI wayline gets at least its `duration` |
| A rotorcraft's circles | At least 18 s each |
| An item without a position | Anywhere within the previous item's circle |
| A speed change after a condition | Both speeds, until the next change without a condition |
| Fixed wing or VTOL | A turn radius of 80 m, or more above 28 m/s, and twice that in a reversal. 5 m more above and below, and all layers on a return. A climb or descent can continue past its waypoint. With `--end`, a tailwind up to the airspeed |
| Survey above terrain | The time for its saved altitudes. With a limit on the rate of climb or descent, all layers above it |
| Timestamps | Only `--start` moves them. The climb precedes the first, and the aircraft may land between segments. They are ignored above a mean of 100 m/s, or 45 m/s in a GPX `rte` |

Layers are measured from the ground. A height above sea level or the WGS84 ellipsoid needs `--ground-elevation-m`, the height of the ground **above that
same reference**. A flight's ground is taken as level, so add its relief to `--vertical-margin-m`. If a file's zones span over 2 km, those with such heights close all layers,
unless `--ground-variation-m` bounds how far their ground differs. A route above the ceiling is refused, and a volume is cut there.
If a planned home is below that ground, or a DJI take-off point differs from it, the plan covers a take-off from either elevation.
