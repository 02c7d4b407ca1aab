# A listing resumed past plans that a salvage had lost

Reports: v4 leads 12, K7
Status: fixed

An independent tester (a model) resumed a listing with a `next_after` from before a salvage, and got 200 although a plan of the first page was lost.

**Cause.** A listing's cursor was a bare position, so an old one among the kept plans looked like a new one.

**Fix.** From cluster version 6, `next_after` has the feed's suffix there, and a bare position gets `history_lost`. A node of 0.4.0 refuses the suffix, so earlier versions keep the old rule.
`backup`, `order` and `verify` computed `after` from positions. They now follow `next_after`, and start at the cut if they need a position above it, which also works with 0.4.0.
Accepting a bare position beside a new session token was rejected, because a client that is told of the loss gets a new token and may keep its cursor.

An independent tester (a model) of this fix noticed that gRPC cuts a page again at 16 MiB, and gave that page a bare position. It now formats the cursor in the same way.

**Tests.** `SalvageTest.successorServesKeptPlansAndGuardsDamagedZones`, which asserted the old answer. The tester's script showed the bug on 0.4.0, and passes.

**Cost.** A program that passes a kept plan's `position` as `after` gets `history_lost` there. That includes `skyway backup` of 0.4.0 against a salvaged cluster of version 6.
