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
