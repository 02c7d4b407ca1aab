# A token from a fast clock survives its revocation

Reports: known 17, K71
Status: partly fixed

The project's earlier reviews recorded this.
`revoke-tokens` misses a token whose issuer's clock was ahead.

**Cause.** A revocation compares `iat` with its own time.

**Fix.** `skyway token` takes `iat`, and `revoke-tokens` its time, from the cluster's service time. A node that first sees a token before its `iat` counts it as issued then, or as having
no `iat` if it is over 5 s ahead, and remembers that until it restarts (`IssueTimes`).

A further tester showed that the first version revoked nothing while most nodes' clocks were behind. The commands now use no service time that is [disputed](bug-wrong-clocks-refuse-valid-requests.md).

**Still open.** A token that a fast clock signed offline, or at an outside issuer, becomes valid at its `iat` on each node that has not seen it since its start. For a token that no node has seen, no fix is
possible: its bytes equal those of a token that a right clock signs at that `iat`, which must be accepted. Replicating the times of tokens that one node has seen was not built; it would not stop a thief who waits.

Storing those times on each node was not built either: the thief would use another node. [A node with an empty disk](bug-empty-node-accepts-revoked-key.md) has a related fault.

**Test.** `ClientClockTest` and `FinalRefusalTest`. `test_revocation_covers_an_unused_token_of_an_outside_issuer_with_a_fast_clock` expects the remaining failure.

**Cost.** `skyway token` contacts the cluster, and waits some seconds if its nodes are silent or recovering. After a revocation, an issuer whose clock is over 5 s ahead must be corrected.

## In 0.4.0

`revoke-tokens` now also raises the operator's `token_generation`, which the cluster's own tokens must reach. No clock affects it. The `iat` check stays for outside issuers and for
settings that programs post. The cost: a token that is signed offline after a revocation needs `--generation`. `test_tokens.py` failed before.

The two impossible cases above, an outside issuer's unseen token and an isolated empty node, are limits in docs/security.md.

An independent tester (a model) then revoked the tokens of `key-rotation`, a subject that `config history` shows. `config token-keys` got 401 for ever, because it signs its own token with generation 0.
After the same for `token-clock`, `skyway token` silently issued revoked tokens. A token that a command signs for its own use now passes every generation, and is judged by its `iat` as in 0.3.0.
`ConfigurationClusterTest` has both cases. The probe of `skyway token` had also gained the scope `configuration`, which gave each node that it asked a year's right to replace the keys. It now has `read`.
