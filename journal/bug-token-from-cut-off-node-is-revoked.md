# `skyway token` prints a revoked token while one node is cut off

Reports: v4 maintenance 15
Status: fixed

An independent tester (a model) cut one node off, revoked an operator's tokens, and issued a new one. It got 401, even with `--generation=1`.

**Cause.** The command read the operator's generation from any node's local state.

**Fix.** It reads with `consistency=latest`. Only if no majority answers does it take a local value, and then at least `--generation`. Refusing instead was rejected, because `cluster attest` needs a token exactly then.
Asking every node for its local value would need no majority, but a connection to each of up to 1,000 nodes.

**Test.** `test_token_follows_a_revocation_that_a_cut_off_node_has_missed` fails on 0.4.0. The tester's script passes.

**Cost.** One round trip, and up to 4 s more while there is no majority (the timeout; not timed).

**Retest.** An independent tester (a model) noted that several cut-off nodes can use up the 4 s beside a serving majority. The fallback now asks every node after all, and takes the highest generation.
