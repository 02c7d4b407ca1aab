# An expired write gets 504 after a pause

Status: fixed

`test_late_requests.py` failed once in CI on a busy machine: a write whose deadline had passed in a paused node got `outcome_unknown` instead of a refusal. Nothing was saved. Six repetitions of that step showed it once.

**Cause.** An expired write still goes to its shard, to find a stored verdict. If that took over a second, the node sent a second copy. The first refusal then left one copy open, and every open copy of a write counted as possibly saved.

**Fix.** A write that had expired when the node read it can get no position, so its copies do not count.

**Test.** `ShardFailoverTest.refusesExpiredRequestThatItsShardDoesNotAnswer`. The same steps with an unexpired write give 504 in the test above it.
