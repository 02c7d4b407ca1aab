# Changing addresses, the CA and suspensions while the cluster runs

## Moving a node

A moved node served, but its peers kept its old address until they restarted, which `can-stop` refused with three regions. If its old machine came back, the two processes competed, and the one that voted first gave up: usually the new one.

| option | assessment |
|---|---|
| reload `topology.json` | An old process would exit on seeing its own move, so changing all addresses at once would stop the cluster |
| a replicated change | It needs every shard, and a node is often moved to regain a majority |
| fence by comparing addresses | NAT and proxies give one node several |
| **a move count in `cluster.json`, which the moved node announces** | Chosen. Peers store and gossip it, and refuse a handshake with a lower count. Nothing happens until the new process starts |

What failed:

- With all addresses changed, the first moved node knew only the peers' future addresses, and they only its past one. `cluster.json` now keeps each node's earlier address until its move is announced.
- The announcement first delayed the start of the replicas by up to 1 s while the API was open. `cluster bootstrap` then named an incarnation that never ran, and had no effect.

A peer that has not heard of the move still admits the earlier process. The older rules for two processes then apply. A healthy node polls two peers every 10 s, which bounds that time.

## The CA

An expiring CA is signed again with the same name and key, so the old and the new `ca.crt` verify the same certificates and no order matters. A new key needs three steps.
They are separate arguments, because a command that advanced at each run would skip a step when repeated. No step can check that the files have reached the nodes.

## Suspending an operator in a shard's outage

| option | assessment |
|---|---|
| an entry in each reachable shard's log, copied to returning shards | Durable at a majority, but a new kind of entry and a second configuration in the engine. Not built |
| an override that ends at the operator's next change | A change of its quota would end the suspension unnoticed |
| **a gossiped set that only adds suspensions** | Chosen. Only `resume`, or a later `suspend` that reaches the configuration, ends an entry |

It is weaker than a change: a node that was away accepts the operator's plans until its first poll, a plan that is already authorized may still be stamped, and no backup has it.

## Adopting stores

`restore --adopt` links a store's large files into the new data directory, changes the checkpoint's owner, and writes only the plans above the store's end and its deferred attempts.
Hard links make a failure harmless, because the old store ignores what is appended beyond its checkpoint. The old store is deleted last. The tail is compared by count, and the whole by digest.

The salvage still writes one backup of the whole history, and the restore still reads it twice. The time saved was not measured on a large history.

## Deployment files

| file | checked with | not checked |
|---|---|---|
| Containerfile | built by Buildah 1.28 in a chroot; as its user, a node served and stopped on SIGTERM | its default base image: Debian 12 with Temurin 25 replaced it. No container runtime ran it |
| Helm chart | `helm lint`; installed into Kubernetes 1.34's API server, with the `restricted` policy as a warning | no pod ran |
| dashboard | every query has a value in a Prometheus that scrapes three nodes | not loaded into Grafana |
| backup timer | `systemd-analyze verify`; the script ran against a cluster, and its chain was restored; `promtool test` | systemd did not start it |

## Independent test

Three secure nodes, each with its own copy of the files, took 500 operations/s in two runs. No plan failed, and `verify` passed 113,404 and 91,729 plans. The steps:

- **CA:** steps out of order and repeated; a key copied 3 s before its certificate; kills between the steps; a rotation during an upgrade. A node that had missed `finish` was refused with a clear message, and joined 4 s after it got its files.
- **Moves:** with the earlier process paused, and running; back to the first address, from an outdated copy, while a peer was stopped; two in one edit; then a kill of all nodes, one with outdated files. Each earlier process exited, and did not start again.
- **Upgrade:** `finalize` with an old, a killed and a paused node; `--abort` and a rollback; the old build on a finalized disk, and on an earlier copy of it. Each was refused or reported as undecided, as documented.

The build of `.ci/build-previous-version` admits a plan with `aircraft_id`, because it parses the field but lacks the version that gates it. So it does not show what a real earlier release answers.
Several shards, `restore --adopt`, the suspension and the deployment files were not tested.
