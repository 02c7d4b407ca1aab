# Which zone of a new file is which stored closure?

A sync took a zone's reference for its identity, and numbered equal names in file order. So a publisher's insertion [moved a permit](bug-permit-moves-to-another-zone.md) from an airfield to a stadium.
The cluster stores only a closure's reference and freezes, and both must stay readable by release 0.4.0.

## Options

Only the last was built; the others are reasoned.

| option | why not |
|---|---|
| The publisher's id as the reference | Many ids are row numbers, so a permit still moves. It also changes the reference of every named zone, which users type in `skyway permit`. |
| A checksum of the outline as the reference | Every correction of an outline loses the permits. |
| A plan field for the id | It needs cluster version 6 and every codec, and the stored closures still lack it. |
| Match each stored closure with the files, by the strongest evidence | Chosen. The reference is only a hint, and a function of the zone, so concurrent syncs file equal plans. |

## The order of evidence

`ZoneMatcher` applies each row to the closures that are left. A closure that fits two zones is not matched by that row.

| evidence | why it has this rank |
|---|---|
| The reference and the effect | An unchanged zone. |
| A unique name, and overlap | A zone that grows over a removed neighbour keeps its own permits. |
| The effect, first with the label | A renamed zone, a renumbered row, and `#2 area` of release 0.4.0. It permits nothing in other airspace. |
| The cells and layers, with the reference or label | The next activation. |
| An id, and overlap | Unless either outline has a higher Jaccard index with another unmatched one: then the rows have shifted. A name with a digit counts as an id. |
| A unique name alone | Only without an id, and if no other zone has either outline. Two zones that exchange their names are ambiguous. |

**Wrong guesses,** each found by working through an interrupted run.

- We first grouped the closures by reference. A renumbered file gives one reference to two zones for a moment, and the next run then took one for a version of the other. So each closure is matched alone.
- "Add the interim closure without permits" [closes the race with a revocation](bug-sync-restores-revoked-permit.md). But the next run intersected its permits with the old closure's, and lost them. A closure without a target now
  states no revocation if another of its zone has one.
- Replacing the old closure by the union of both outlines keeps the permits throughout, and is conditional. But it raises the position of the old cells, so two runs could [remove the newest closure](zone-sync.md#concurrent-runs) of a cell.
  Only a defective file, whose run removes nothing, gets the union.

## Limits

- A feature with both a name and an id stores only the name. If the publisher changes that and the outline at once, the zone loses its exemptions, with a warning.
- While a zone takes over cells of another changed zone, its exemptions lapse between two plans, or until an interrupted run is repeated.
- A zone that gains a part gets that part's exemptions after the other parts' replacements. `permit --revoke` therefore renews such a part, which excludes that grant. A revocation by other means misses it.
- A new zone's closure has no target. If another sync adds and cancels that zone between this one's read and its plan, the zone closes again, which is the safe side.

## Cost

`POST /v1/zones/sync` at one node, in three alternating runs on a loaded machine, in ms. An unchanged file has the median of 7 calls.

| file | 0.4.0 | now |
|---|---|---|
| 1,200 new zones | 3,842, 2,507, 4,564 | 5,154, 2,795, 3,856 |
| the same, unchanged | 459, 300, 472 | 470, 368, 459 |
| one unchanged zone | 29, 27, 25 | 21, 30, 33 |

## Sweep

`ClosureSweepTest` runs 50 random steps for each seed against a model: syncs of shuffled, renamed, resized, repeated, removed and invalid zones with six kinds of labels; permits; cancellations; closures and extensions; and late copies.
40 seeds passed; CI runs two. The model accepts fewer permits wherever the match is ambiguous, so `ZoneIdentityClusterTest` has those cases.

`ZoneSweepTest` runs the commands on zones with up to three activations, before and after the finalization: syncs, invalid zones with and without a larger namesake, grants, revocations by any part, and repeated cancellations.

Release 0.4.0 synchronized 1,200 zones, of which 900 had no unique name, and four got permits. The new command then synchronized the shuffled file at those nodes: it renamed the 900, and every cell kept its closure and permits.
