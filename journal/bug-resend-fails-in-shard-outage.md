# The resend of an amended flight gets 504 in another shard's outage

Reports: security 6
Status: fixed

An independent tester (a model), area security, resent a flight whose amendment has its home in a shard that was down. Every healthy node answered 504 instead of the verdict.

**Cause.** The answer includes `current`, which needs that shard. A node used to omit the field instead, which clients read as a cancellation
([bug-stale-node-refuses-finally.md](bug-stale-node-refuses-finally.md)). That wrong answer was worse, so its fix stays.

**Fix.** The resend gets its verdict. `AmendmentChain` reads a replacement whose home is down from another partition's copy, which is enough to recognize a cancellation
or a withdrawal. Only an amendment's own shards know whether it is still active, so without them `current` is `redacted`. A program of 0.2.0 already parses that value,
and cannot take it for a cancellation. It would have ignored a new field.

**Test.** `AmendmentChainTest.distinguishesCancellationFromAmendmentWhoseHomeIsDown` and `CurrentResponsesTest.namesNoCurrentAmendmentWithoutMajority`, which no longer accepts 504,
failed before. The tester's script passes.

**Cost.** A client no longer moves to another node when a cut-off one cannot name `current`.
