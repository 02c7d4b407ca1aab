# After a CA replacement, the cluster's status calls healthy peers unreachable

Reports: v4 maintenance 16
Status: fixed

An independent tester (a model) opened the console before `ca add`. After `finish`, `/v1/cluster/status` reported "PKIX path building failed" for every peer.

**Cause.** `StatusService` read `ca.crt` once, for its first collection.

**Fix.** Its HTTP client is a `ReloadableValue` of that file, like the node's other TLS contexts, and is checked before each collection.

**Test.** `test_ca_is_replaced_without_a_refused_plan` now reads the status before and after, and fails on 0.4.0. The tester's script passes.

**Cost.** One read of `ca.crt` for each collection, so at most one a second.
