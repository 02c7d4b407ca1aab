# A node with an empty disk accepts a revoked key

Reports: K18
Status: partly fixed

The project's reviews found that a node with an empty disk and old key files trusts those files until it has caught up, which can take minutes. It shows no plans then. But it accepted control calls: a provisional suspension, which all nodes adopt, an attestation, and a step of a layout change.

**Fix.** While a node does not serve, it shows the token of such a call to its peers' `/v1/status`, and refuses it if one answers 401. A peer gives that answer only with the current configuration. The first serving peer that accepts the token ends the wait.

**Why no fix exists for the rest.** If no serving peer answers within 2 s, the node has the same files and messages as one whose key was never revoked. That one's administrator needs these calls to recover the cluster.
Monitoring calls are not confirmed either: they show no plans, and a scrape of a recovering node must not wait for silent peers.

**Tests.** `test_recovering_node_asks_its_peers_before_it_accepts_a_control_call` failed without the fix. `test_isolated_empty_node_refuses_a_revoked_key` expects the rest.

**Cost.** A control call at a node that does not serve takes up to 2 s longer if peers are silent and none serves.
