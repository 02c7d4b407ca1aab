# The replicated configuration

## Problem

A higher capacity needed a stop of the whole cluster and all its data on one machine. A capacity could never fall, no operator could be
stopped, and token keys travelled as files. Layouts and retention needed a switch at one position too.

## A change is a plan

| option | result |
|---|---|
| Another kind of log entry, with its own file | Not built. Deferral, snapshots, log truncation, backups, restores, retries and digests would each need a second path. |
| A plan without effects that touches every zone | Chosen. It needs one flag in the codec, one zone that stands for all partitions, and one index term, by which an engine finds the admitted changes at a start. |

The id's home zone marks a change, so a usual plan pays a comparison and no decoding. The base version is judged like a target: the change waits for
lower changes, and is excluded if one took its version. `POST /v1/plans` and the client's retries serve it unchanged.

Outside checkers compare listings and counts with the plans that they sent. So those and the feeds omit changes; the digest does not.

## Rule changes without a barrier

A lower default capacity must be checked against the whole index. A barrier would hold every later plan for that scan, and for as long as any
shard has no majority. So an undecided change is one more uncertainty of the guard, which uses the lowest capacity of all outcomes. A plan that
fits that is admitted at once. Only at a resource that fails it does a plan wait for the change.

Changes are differences, each with a position and a start slot. So the capacity of any cell, slot and position is a lookup, although other
partitions' votes can decide two changes out of order. The tile table has the final capacities, and serves whenever no rule change is undecided or yet to start.

A change never reaches back before the slot of its position. Otherwise its verdict would depend on which ended flights an engine has evicted.

`skyway bench engine --case changes`, one partition with about a million plans of the rush. The times are the engine thread's CPU time for the
change and the next 24,000 plans, from one run on a busy shared machine:

| change | time | longest step |
|---|---|---|
| none | 220 and 160 ms | 0.7 ms |
| default 4 to 5, and back to 4, which scans every bucket | 726 and 608 ms | 32 and 23 ms |
| default 4 to 1, refused in the first period | 193 and 197 ms | 21 and 13 ms |
| default 4 to 1 in two months | 239 ms | 2.6 ms |
| none, while that start is ahead and capacities are looked up by cell | 185 ms | 0.7 ms |

The scan yields after each period of 16 slots, because the conflict is the first by slot and then cell. A raise scans nothing.
These figures precede the last correction below.

A conflict is one minimal core, which is of little use to someone who must clear the way. A separate read lists all violating plans and the
end of the last violation, so the verdict and its vote stay as small as any other.

## Retiring a corridor

| meaning | result |
|---|---|
| Closed for good | A closure constraint or a capacity of 0 does that already. |
| Removed from the airspace | Stored plans name corridors, and ids and conflicts hold network indexes. |
| No constraint may name it | Chosen. A corridor without constraints has no effect, so this equals a removal. |

## Tokens

Replicated keys that simply override the files would make the released `reconfigure token-keys --revoke-earlier` fail silently, and a restore with
a new directory would bring back leaked keys. So a key set carries the time of its last change, and the newer one counts.
A revocation is a time for each operator, compared with `iat`, because outside issuers need not give token ids.

## Wrong guesses

- The guard's bound looked only at the slots where admitted changes start, and missed an undecided change that starts inside an area. The random
  comparison with the serial rule found the wrong admission in its 47th history.
- With two undecided rule changes the bound was 0, on the guess that this is rare and short. A retry during a long scan is such a second attempt, and
  would have stalled every plan. The bound is now the minimum over the values that any subset can give.
- The fallback that answers occupancy from the stores read the capacities of version 0. The simulator showed it once it made changes.

## Checks

Half of the simulator's seeds file changes among their faults, with copies and rivals of one base version. On 3 regions of 2 shards on one shared machine,
the rush ran at 1,000 operations/s while three rule changes applied and four were refused; `verify` passed. `--after-conflicts` needed two
postponements there, because flights were still being booked. Changes at 20,000 operations/s were not measured.

## Limits

- A suspension needs a majority of every shard, although no verdict depends on it.
- Every node keeps all changes in memory, and indexes all changed cells again at each rule change.

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

The cluster directory is version 0 of the *configuration*. Each change creates the next version, at one position on every replica.
A plan is judged, explained and verified under the version of its position. Changes need no restart, and backups include them.

`skyway config airspace` raises or lowers capacities and retires corridors, from the present slot or from `--start`, rounded up to a slot. Where two changes overlap,
the later version decides from its own start on. A retired corridor's cells remain as ordinary airspace; give them capacity 0 to close them.

If active plans would break the new rules, the change is refused with their ids. Withdraw them, or add `--after-conflicts` to start after the last one.
A constraint without an end must be withdrawn.

| `skyway operator` with | effect |
|---|---|
| `suspend NAME` | Its requests get 403 until `resume`. Its plans stay active. It can still read them, shorten or cancel a started flight, leave a freeze and declare an overstay. In an insecure cluster, only its plans are refused |
| `revoke-tokens NAME` | Its tokens from any issuer get 401, unless they are [issued](../docs/security.md#tokens) after the command. An `iat` over 5 s ahead counts as absent |

While a shard is down, `suspend` times out, and then stores a *provisional* suspension on the nodes that answer. The others learn it within about 10 s of their return. `resume` ends it.

`skyway config token-issuers` replaces the [outside issuers](../docs/security.md#outside-issuers), and nodes then ignore their `token-issuers.json`.
A change of an entry with `jwks_url` ends its tokens' open requests and feeds with `unavailable`.

It is excluded by `target_inactive` unless `base_version` is the latest, which `GET /v1/configuration` returns. Listings, feeds and counts omit
changes by default, but the digest covers them.
