# Upgrading one node at a time

## Problem

Every upgrade stopped all twelve regions. The preamble required equal wire versions, message tags were list indexes, a data directory was converted on opening,
and a new plan got the rules of whichever binary received it. The rules that replace this are in [protocol.md](../docs/protocol.md#cluster-versions).

## Options

| question | option | assessment |
|---|---|---|
| who selects a format | each link | not built: frames and entries are relayed and stored, so their reader is unknown to the writer |
| | **one replicated version** | chosen. It is a configuration change, so backups, snapshots and layout changes carry it without new code |
| when verdicts switch | at the finalization's position | not built: every plan would wait for an undecided finalization |
| | **each plan stores its rules** | chosen. Two attempts of one id may differ in that byte; the lowest that commits counts, as with time zone data |
| what prevents a rollback | a check in the command | unsafe: after a 504 the administrator rolls back, the change commits, and every node exits |
| | **a pin on each disk, before the change is filed** | chosen. The receiving node pins the others, so a plain `POST /v1/plans` cannot skip it |
| who learns of a pin | every peer, by gossip | the first design. One node pins itself and crashes, the others are rolled back, and its return would stop them all |
| | **only its own node** | chosen. Peers pass on only the admitted version |
| what stops an old binary | the peer's preamble | not built: it precedes TLS, so anyone could stop a node |
| | **an authenticated summary, or the admitted change** | chosen. The preamble only refuses the connection |
| a new cover | look up the earlier cover's id first | books twice if a paused node files the earlier id afterwards |
| | **`cover_version`, with a permanent default** | chosen. There is one cover so far |

The first round of a finalization only reads. With a single round, an attempt in the middle of an upgrade would pin the upgraded nodes, and block their rollback.

A node whose digest differs from a majority stops. Seven faulty binaries would thus stop five correct ones, so `can-stop` permits only a node with the most mismatches, and `finalize` permits none.

`RuleVersion.CURRENT` was both the rule of new plans and the value that JSON omits. With a third rule version, a client would have read an older node's plans with the wrong rules. The omitted value is now fixed.

## Checks

The second build was this one with a cluster version 5: rule version 3 in every plan, another layout of every log entry, and longer references as its new field.
Three secure regions with round trips of 40 ms ran the rush on a busy machine, with only the fast compiler.
Each run upgraded, rolled back, upgraded, finalized, and then returned an old and an empty disk, first under the old binary. There was one run of each kind, and no malformed message.

| run | operations | without an answer | plans' p99 | slowest plan | `verify` |
|---|---|---|---|---|---|
| 3,000/s on 11 cores | 360,000 | 0 | 73 ms | 243 ms | stopped by a time limit |
| 200/s on 3 cores; all nodes killed once pinned, and the old binary tried on each | 32,000 | 0 | 13 s | 15 s | passed |
| the same, with datagram links | 32,000 | 0 | 17 s | 19 s | passed |

### With cluster version 5

An independent tester (a model) used the real change: permits and aircraft ids. Its commit's parent could not be the earlier build, because unreleased wire formats had changed since, so that build was 246ac94c2 with the commit reverted.

| run | result |
|---|---|
| forward, back, forward and finalize at 2,000/s, three regions, 11 cores | 260,000 operations, none without an answer; p99 76 ms, slowest 214 ms; `verify` passed |
| the same at 200/s, with all nodes killed once pinned | none without an answer; `verify` passed |
| two shards, an isolated node, and a kill of the command after the pins | refused without a pin; then finalized in both shards |
| the earlier build on an empty disk, between the pins and the commit | it exits if the change commits, and serves if an abort wins. Both occurred |
| a corridor's extension on two shards, with a killed command, two dead nodes and an empty disk | every closure and flight in the added cells got the right verdict |

The only defect was the output of `finalize`, which named the configuration's version. CI builds its earlier version from the tree, without the last constant. That build can still decode the new fields, so it tests the mechanism and not the old decoder.

## What failed

- In the first run the transport still sent a constant version in its preamble. Upgrades, rollbacks and the finalization passed, because their connections were older. The first node that restarted afterwards
  could not rejoin, which only the test's old disk showed.
- A large dry run encoded its slices as new plans, which would have judged them by the default rules. Found by reading.

## Limits

- A connection is checked only when it opens. An old binary that gets a new disk between its pin and the commit stays connected until it sees the change or polls a peer. It cannot misread new bytes, because each has a version, flag or tag.
- An old binary on a disk from before the pin opens that disk before it hears of the finalization. It receives nothing.
- A finalization needs every node. Remove a region that is gone for good first.
- The simulator runs one build, so it does not test versions.

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

| rule | condition |
|---|---|
| pin | Before it files a finalization, a node checks that all nodes serve, support the version and agree on digests. Each then syncs a pin, which an earlier release refuses. The pin lasts until some change has consumed the finalization's base version. |
| activate | A node syncs the new version when it sees the admitted change, or an authenticated peer that has. A release without that version exits instead. |
| connect | Two nodes connect only if each has pinned or activated what the other writes. The preamble and the queries for layouts and versions work across all releases. |

1. Add a constant to `ClusterVersion`, with its rule version, its highest cover version and a function that names its new plan fields. Those get 400 until finalization. Defaults never change, and nor do ids or message tags.
2. Mark new bytes by a version, flag or tag, and keep reading the old ones. Write them only from that version on: the API has it from `LayoutService`, and a transport from `PeerListener.getVersions`.
3. Run `lab/system-tests/test_rolling_upgrade.py`. Its earlier build is this tree without the constant, unless `PREVIOUS_SKYWAY` names a launcher. Since 0.5.0 it is a build of the last release in `.ci/releases`, with that release's own decoder.
