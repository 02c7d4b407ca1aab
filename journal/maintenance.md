# Restore, reshard and airspace changes build a successor

## Problem

A stopped cluster's acknowledged plans are partly in stores and partly only in logs, where a verdict still depends on the airspace
and the shard map. Any old disk may come back later.

## Options

| option | outcome |
|---|---|
| copy one region's data directories as the backup | rejected: an acknowledged plan is in a majority of the logs, not necessarily in these; and the shards stop at different positions |
| merge and evaluate the logs offline | rejected: a second implementation of recovery, takeover and cross-shard voting |
| edit the airspace in the existing directory | rejected: a node whose store lags, or an old disk, evaluates its log under the new capacities and reaches other verdicts than its peers reported |
| only the online listing | used for backups; it cannot prove that nothing was acknowledged after its last page |
| check that the logs add nothing to the stores, then rebuild under a new cluster id | chosen |

The check needs only the highest payload position of each log, committed or not. It can refuse data that is in fact complete, and
the remedy, an idle restart, is cheap. One builder serves `restore`, `reshard` and `reconfigure airspace`.

## Cost

Raising one capacity rewrites the whole history, and the data has to be collected on one machine. With a year of plans that is
far too slow for routine use. The better design makes the airspace a function of the position, with changes committed in the
streams; it needs the same agreed switch position as online resharding (docs/maintenance.md).

## Duration at cd7baca

With 929,000 plans of the rush and 3 regions, on a 32-core virtual machine that was heavily loaded with other work (one run each):

| command | seconds |
|---|---|
| `backup` of the running cluster | 25 |
| `restore` to 1 shard | 5 |
| `reshard` from 1 shard to 3 | 8 |

## What a successor and an archived cluster show

A successor's `cluster.json` records the position and digests of the history. It does not serve without that history, so a damaged or
  mistyped data directory makes it wait. The outputs appear only when they are complete.

A removed member of a `core` is `redacted` for an operator. The owner of a removed flight
gets no feed event for its withdrawal after the cutoff. About 5 bytes of each plan stay. Compacting a partition's index needs room for a second copy of it.

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

The file holds every plan that was acknowledged before the command started, but of archived ones only the verdicts. It is not encrypted, and holds no keys, so keep a
copy of the cluster directory too. `--since EARLIER_BACKUP` makes it incremental, unless later plans have been archived.

Stop the old cluster first, and check that this machine's clock is not ahead. Plans that were acknowledged after the backup are lost: their airspace
is free again, and the flights that they withdrew are active again. A client whose session or position covers them gets `history_lost`. It must
discard that value, read its plans again, and resend the missing ones. A shard that was bootstrapped alone may answer `unavailable` instead, until every other shard has started, or all its nodes have answered.

`restore`, `reshard` and `reconfigure airspace` build a *successor* with a new cluster id, and leave the old directories usable. Never start the
old cluster once the successor has accepted a plan. The successor keeps the keys in `private/`, so tokens stay valid. If the backup has newer token keys
than the directory, the successor trusts those and gets a new signing key. If the cluster
directory is lost, create one with `skyway init` and the same airspace. As at any first start, all nodes must come up, or a majority needs
[`cluster bootstrap`](../docs/operations.md#recovery).

`reconfigure airspace`, `reshard` and `backup --data-root` read a stopped cluster:

1. Stop the clients, wait a few seconds, and stop the nodes with SIGTERM.
2. Collect the data directories on one machine as `DATA/NODE`. Each shard needs as many as a recovery does: 11 of 12, or all of
   1, 3 or 5. Only one of them needs `state/store` and every `state/store-N`; from the others, `identity.properties` and `state/log` suffice.
   After a layout change, these are in `generation-N-ID/`, and `layout.json` is needed too.
   Copy `start-position` from each data directory that has one. Without it, the result can accept the session of a plan that an earlier restore lost.

The command refuses if a log has a plan that no store has, as after a crash under load. A backup is also refused if a plan was filed after one shard had stopped. Start the cluster without clients, and stop it again.

`reconfigure airspace` can raise limits, and add networks, corridors and corridor cells that active plans do not violate. It cannot remove or
rename anything, or change the grid. A `max_linked_corridors` of 0.1.0 above 24 counts as 24, and can be lowered to that. Earlier verdicts stay, so a replay against the new airspace may report excluded plans that would now fit.

The other subcommands edit only the cluster directory; afterwards, give each node [its files](../docs/security.md#files).
A running node adopts certificates, token keys and issuers within 2 s, and keeps the old ones while the files are invalid, expired or another node's.

`reconfigure token-keys` rotates to a key that the nodes already trust, so copy the files before the next rotation, and after
a leak rotate twice before `--revoke-earlier`: that key was stored beside the leaked one. In a directory of format 1, its first run only publishes that key.
The online [`config token-keys`](../docs/configuration.md#token-keys-and-issuers) does both rotations in one run.

`reconfigure certificates` issues certificates for at least two years; old ones stay valid until they expire. It also extends a CA with under three years left, and then tells you by when clients need the new `ca.crt`.
`--api-names NAME,...`, also an option of `init`, sets further names for all certificates, such as a TCP load balancer's.
