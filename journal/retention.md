# Filing times, archives and incremental backups

## A position is not a time

`filed_at` was the time in a plan's position. After a downtime above 5 minutes the position clock lags on purpose ([recovery.md](recovery.md)),
so `filed_at` was early, for good. `held=true` then dropped a flight that was replaced during the lag, and a listing by filing time missed plans.
A search for every conversion found more of the kind: `replaced_at`, a review's time, the console's recent plans and its search for a withdrawal,
and the date that `backup` printed. The opposite case was not on any list: after clocks that were up to 5 minutes fast, positions are *ahead*
for twice that long, and the API's own "now" was ahead with them.

| option | cost for a usual plan | result |
|---|---|---|
| a time in every entry and stored plan | 8 bytes in each, and a field through the engine | not built |
| a replicated table of lags | none | not built: nodes take a lag at different moments, so no position divides the plans |
| **the stamping node's clock offset, only if it exceeds 250 ms** | no bytes; one subtraction | chosen |

The offset is a field of `EncodedPlan`, so parts, deferred attempts, snapshots and backups carry it with no code of their own. A content length of 0,
which no plan has, announces it; format 1 therefore reads as offset 0. Filing times no longer rise with positions, so each store keeps the range of positions
for each whole second of offset (`FilingTimes`), and a listing scans the union of the shifted ranges. An index term for each hour was the first idea, but a
listing without an end has no last term.

`decided_at` has no value on which replicas agree, since each decides by itself. The filing time would be equal everywhere but says nothing new, and the time at
which the client was answered would need a second replicated write for each plan. So it is the replica's own time, like `evidence`. It is stored as milliseconds
above the two bits of the evidence's path: one more byte for a delay from 32 ms to 4 s.

## What an archived plan leaves behind

The contract gives a resent plan the same verdict at any time.

| option | left of about 222 bytes (computed from the formats) | drawback |
|---|---|---|
| a stub in the blocks | about 105 | frees half, and still grows |
| a verdict record in the index | about 50 | still grows; snapshots, backups and layout changes would need a second stream in id order |
| nothing, and the answer 410 `archived` (0.2.0) | about 5, the block's descriptor | the caller must read the archive |

410 is given wherever 400 or 404 would wrongly say "never saved". The dangerous case is not a missing answer but a second verdict: a cancelled closure that starts
next year, or a cancellation, has no filing deadline that has passed. `ArchivePlanner` therefore keeps such plans, and everything that names a kept plan.

The first planner (be334d98) also removed open-ended closures that had been lifted. In 7 of 200 simulated seeds, an inquiry about the present then silently
lacked one. Every constraint that lasts beyond the cutoff now stays, which also halved the planner. The price is that a closure without an end is never freed.

A rule that each partition evaluates by itself was the first design. It fails on chains: a partition can hold an amendment without its target, so two partitions
disagree, and a restore revives a replaced closure. The change lists the additions to the kept positions, and the removals, instead. To keep that list short, the archive is a prefix that ends at
the first *flight* that is too recent. Keeping bookings as exceptions would have listed millions.

## Stubs

410 broke the contract, so 0.3.0 keeps a *stub*: the plan's record with the effects and the reference removed. The second option's drawback came from keying by id.
Stubs are keyed by position instead, with a second key for the id's hash, so they travel in the chunks of a catch-up and the pages of a layout change. A stub decodes as a plan,
so identity, authorization and redaction use their usual code.

Only the home partition has a plan's stub, in a compressed RocksDB database beside the index, which the sweep then does not have to rewrite. The engine never reads it, so no verdict depends on it.
A store writes the stubs before it sets its base, when no replacement can follow, so a reader that misses a plan finds its stub. The change's reference tells an archive with stubs from one of 0.2.0.

## Replicas remove at different moments

A replica that has removed a target would exclude a cancellation that another admits. Making the engine's lookups depend on the position does not suffice,
because duplicates are detected when an entry arrives, before the change below it is decided. So the engine is unchanged, and the stamp is bounded instead: a
router that knows every change through position t, none of which removes the target, allows positions up to t + 5 s. Stores remove only once they are durable
5 s above the change. For a target under 2 hours old the bound is later, so it never refuses a usual amendment.

A store that starts from a base lacks plans that verdicts up to that point depend on, so it copies those verdicts and evaluates nothing. A store that ends
inside the archived range cannot be continued, as its engine may hold a closure whose cancellation is gone; it is set aside like a damaged one. A node does not
answer a vote request for a removed position, because "not stored" means "void" there.

## Freeing the disk

| option | drawback |
|---|---|
| rewrite the store | copies a year to free a day, and needs twice the space when the disk is full |
| segment files | a second layout beside format 1's single file, and kept plans must move |
| **punch holes** | needs Linux; `ls` shows the old size; a kept plan keeps its 4 to 8 KiB |

Readers take no lock. A checksum mismatch in a block that the base has removed is an empty block, and callers compare the base after their read.
The index is swept by ingesting deletions and compacting, at the existing limit of 16 MiB/s.

One store of 2 million generated flights, of which 1.8 million were archived and 1,000 of those kept (KiB by `du`, one run each):

| | blocks | descriptors | index |
|---|---|---|---|
| before | 390,884 | 7,816 | 125,000 |
| deleting only lists of positions that are wholly removed | 46,740 | 7,848 | 49,544 |
| also trimming the other lists | 46,376 | 7,840 | 13,068 |

So one kept plan had pinned 8 s of each of its terms. Freeing took 12 s on a busy machine. Meanwhile the store took about 460 plans a second with a checkpoint for
every 50: the slowest append took 0.7 ms, and at most 57 plans were not durable. Freeing during the rush is not measured.

## One file format

An incremental backup, an archive file and the full backup of a pruned cluster differ only in their base. The digest is a sum, so a link is checked by its start
position and digest, with no ids of clusters or files. An archive file stores each plan's replacement, because the cancellation of an archived flight is often
not archived yet, and `--held` would be wrong without it.

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

With the scopes `read` and `configuration`, this writes the old plans to a file and verifies it. Only then does every node remove them.
**The file is then the only copy,** so put it on replicated storage. It is not encrypted. After a failure, run the command again with the same directory; it then needs space for a second copy of the file.
`skyway inquiry` and `skyway verify` read it with `--archive`.

The archive ends before the first plan that was filed, or whose flight ended, after the cutoff, so a booking can hold it back by 30 days. The cluster
keeps constraints that last beyond the cutoff, changes of the configuration, and the plans that replace those. Archiving is refused during a layout change, and
aborts one that starts at the same moment.

Counts and digests still cover the whole history. A removed plan leaves a *stub* with its verdict, which a resend gets. Any other request that needs the plan, such as a read by id, gets 410.
A plan that 0.2.0 removed has no stub, so it gets 410 when resent and 404 by id, until you restore from the archive directory together with a full backup.
A listing by `reference` or with `retained=true`, and the quarantine queue, return the remaining plans and `archived_through`.

Space is freed by punching holes, which ext4, XFS, Btrfs and ZFS support, so keep files sparse when you copy them. A node that has been down since before the last
archived plan exits once, moves its stores to `before-archive-N`, keeps its log, and copies the plans from its peers.
