# A client's session passes a restore's loss without reporting it

Reports: v5 clients 1, v5 clients 2, v5 clients 6, and two leads of v5 clients
Status: fixed

An independent tester (a model) found three more ways, after the seven of bug-restore-loss-not-reported.md, in which no call got `history_lost`:

- A batch's resend discarded the lost token, and then reported `outcome_unknown` instead (both clients).
- A running Java client replaced its lost token by a greater one that a command had stored in their common session file.
- `findLocalPlans` sent no session, but advanced it.

By reading, `advanceToken` and `advance_session` did the same, and so did a Java write that kept its first token across a restore.

**Cause.** The session was the maximum of all tokens, wherever they came from. Each earlier fix had guarded one source.

**Fix.** One rule: a token must reach the cluster before a greater one from elsewhere replaces it. Requests carry the *request token*, read anew for
each attempt, which only answers to such requests advance. Any other token is *adopted*. The next call first sends the request token to
`/v1/cluster`, which waits for no shard, and then promotes the adopted one. The token is discarded only by a request that cannot have saved a plan,
because only there does the caller get `history_lost`.

| option | why not |
|---|---|
| Compare the token with the cached `lost_ranges` | The copy is up to 10 s old, and a fresh one costs the same request. |
| Do not advance the session by a local read | It fixes one source, and a node that lags then refuses the cancellation of the plan that was found. |
| Keep a set of replaced tokens, and check them all | It grows without limit in a program that only adopts tokens. Keeping only the first misses a later loss. |
| Report `history_lost` even after an unknown outcome | That code promises that the call saved nothing. |

**Tests.** `LostSessionTest` and `test_one_call_reports_the_loss_of_a_restore`. The tester's three scripts show the bug on 0.4.0, and pass now.

**Cost.** One more round trip in the first call after an adoption. Two busy processes that share a session file pay it for most calls. A client whose
own and adopted tokens are both lost reports the loss twice.
