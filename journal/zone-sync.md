# How do closures follow a publisher's file?

Importing a country's file again doubled its closures, because the default start is part of each id, and a removed zone stayed closed.

## Decision

`ZoneSync` compares the imported zones with the operator's active freezes whose references start with `zones/SOURCE/`. The cluster holds all state. The options were reasoned, not measured.

| question | chosen | rejected, and why |
|---|---|---|
| Where does it run? | In the client. A node runs the same class for HTTP and gRPC, one file of up to 4 MiB at a time | Only in a node: a file has up to 32 MiB, and its cover takes seconds of CPU. Pages of a file: a removal needs all zones |
| What is unchanged? | Equal freezes from the present slot on | Equal ids: they include the start. A hash of the file's text: it misses a wider cover in a new release |
| How is a zone changed? | By one replacement. If it takes over cells of another changed zone, it is first closed beside its old version, and the replacement names both | Replacements alone: two zones that exchange areas leave one open in between. Always adding and then cancelling: that loses `original_id`, and two runs with different files could cancel both versions |
| A file with an invalid zone or a missing page | Its valid zones are closed, and nothing is replaced or cancelled | Refusing it: one bad zone would keep a new one open. Replacing: a zone whose second volume is invalid would shrink |
| A well-formed file that lacks many zones | The same, above 10 and a quarter of its zones | Trusting it: a server's row limit leaves no mark |

A schedule in its last week is imported as occurrences, so an unchanged file looked changed on that day. The comparison therefore expands the first 8 days to slots.
The first version left the interim closure active after the replacement; the test that interrupts a run after each of its plans found that.

## Concurrent runs

Two runs with different files could open airspace that both close. A renames zone `a` to `b` and has added `b`; B, whose file has `a`, then reads both. A cancels `a` because `b` exists, and B cancels `b`
because `a` exists. That is write skew: `replaces` checks only what a plan removes, and not what it relies on. Overlapping zones show it without any renaming.

| option | assessment |
|---|---|
| A lock or a manifest plan for each source | Every removal would have to replace it, one after the other, and an abandoned lock needs a timeout |
| Check again after the run | The airspace is open in between, and for good if the client stops |
| **Remove a closure only under newer ones** | Chosen. Each zone that shares a cell with it must have a closure at a higher position, and is renewed otherwise. So nobody removes the newest closure of a triple that all files close |

A run without removals pays nothing. The test interleaves two runs at every pair of steps, for five pairs of files.
The listing now also raises the client's session. Before, a lagging node could have reported an equal plan as active that another client had cancelled. That was found by reading.

## Formats

- **Flight restrictions** use the merged outline. Its circles have a vertex every 10°, and so lie up to 0.4% of the radius inside: 211 m at 30 NM. The cover adds that. Public parsers disagree on whether
  `codeTimeZone` applies to the dates; those that compared real notices with their text found UTC. Daily times and limits above sea level close all that they may mean.
- **Facility maps** close the airspace above each ceiling, as one zone for each airport. `CEILING` alone is still refused, because other publishers mean the top of a closed volume by it.
- Both readers were tested only on files written from public descriptions, not on the FAA's downloads.

## Cost

The whole command, against one node, with both on three cores that a build shared. Single runs, in seconds.

| file | first run | unchanged |
|---|---|---|
| one zone | 3.2 | |
| Bulgaria's 890 ED-269 zones | 12.0 | 6.5 |
| 20,000 generated facility map squares of 50 airports | 12.0 | 10.5 |

A sync read every unreplaced plan of its operator, so its time grew with that history. With over 30,000 such plans, one new zone was the worst small input of `bench features`.
The listing's `reference_prefix` leaves only the node's scan. These are medians of 3 calls in one run of each build, on three shared cores; in the second, most other calls were slower.

| one new zone | before | after |
|---|---|---|
| command (others took 1.5 to 2.4 s) | 5.0 s | 2.4 s |
| in the node | 250 ms | 122 ms |

Bulgaria's file has 1.17 MB, so the first version of the HTTP call refused the only national file at hand. With gzip, three regions on three cores took 3.7 s for it, and 1.5 s unchanged.
In three rounds of three concurrent syncs, each with 60 other zones renamed and one with a node killed, all 66,483 cells were closed at the end. 60 removals renewed 9 to 53 zones.

## The event `reopened`

A feed finds the flights under each closure that a plan replaces, and omits those that the plan still covers. For replays, a plan that replaces a closure gets the index term of closures.
Plans that an earlier release stored lack it. The event is never sent early, because a late reopening endangers nobody.

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

This [imports](../docs/import.md) all files of one source, and adds, replaces and cancels the closures `zones/SOURCE/IDENTIFIER` until they match. It needs scope `constraints`.
An unchanged file saves nothing, and airspace that stays closed is never open in between. Repeat an interrupted run.
Concurrent runs never open what all their files close: an unchanged zone is *renewed* before a newer closure that overlaps it is removed.

An unreadable or empty file changes nothing. If a zone is `NOT CLOSED`, or more than `--max-cancellations` are missing, the other zones are closed, nothing is reopened, and the exit code is 1.
