# `amend --shift-s` misreads which parts another client has shifted

Reports: last tools 1, last tools 2, last tools 3
Status: fixed

An independent tester (a model) of the commands found the first four cases, and its random histories showed the fifth. A client without totals shifts some parts of a split flight,
and the command completes or repeats that shift.

| symptom | cause | fix | test in `ShiftHistoryClusterTest` |
|---|---|---|---|
| Refused if a resize had separated two shifted parts; a regression of b1de6016 | `requireNoGap` assumed that only the newer part had moved | It skips two parts with equal shifts while the named part is still to be moved | `completionKeepsGapOfResizeBetweenShiftedParts` |
| A part that was rerouted after its shift moved twice | Only its last version was compared | `skipReroutes` | `partReroutedAfterShiftIsNotShiftedAgain` |
| A part that was advanced past its take-off and delayed again moved twice; a regression of b1de6016 | The omitted slots made that delay count as a resize | The start is compared with that of the target's whole route | `partWithRestoredTakeOffIsNotShiftedAgain` |
| A part that was extended in the air moved twice | `restoreRoute` divided the current leg, and routes were compared by reservation | Adjoining reservations are merged in both | `partExtendedInAirIsNotShiftedAgain` |
| The parts after a shortened, shifted part did not move | Restoring the gap of the resize counted as opening one | `lacksShift` exempts a part whose history has no such shift | `completionMovesPartsAfterShortenedPart` |

Each test failed without its fix.

**Cost.** The shift of a flight that was amended in the air can have fewer reservations than before, and thus another id. It covers the same triples.
[Ambiguous histories](bug-shift-repeats-on-overlapping-part.md) remain.
