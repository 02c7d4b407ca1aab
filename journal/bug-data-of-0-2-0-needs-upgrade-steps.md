# Data of 0.2.0 gives wrong answers without two manual upgrade steps

Reports: K11
Status: partly fixed

Both cases were reproduced with the real release. In both, 0.2.0 destroyed the information when it ran the command, so no migration can restore it. The upgrade itself loses nothing.

| case | what is missing |
|---|---|
| After 0.2.0 lowered `default_noise_db`, a resend that states the old level booked twice | [The old level](bug-default-noise-changes-identity.md). Clusters with different ones store the same bytes, and need different answers |
| A plan that 0.2.0 archived gets 404 by id, and 410 when it is resent | [Its stub](retention.md). That release deleted the id, which only the administrator's archive files have |

**Fix of the first.** One answer is wrong in neither cluster: a refusal. If a release before 0.4.0 built the cluster from a predecessor, `UnknownNoiseGuard` refuses a flight that states a level above the default, and is saved below the origin without a level.
The 400 names the saved plan, which a resend without the level gets. Returning that verdict at once would admit a louder flight than was judged. The cost is one lookup for such a loud flight, until 30 days after the origin.
A successor that a later release builds within those days lacks the mark. `test_flight_books_once_after_0_2_0_lowered_the_default_noise` failed without the guard.

**Why no fix exists for the second.** The nodes have only a sum of the removed plans' hashes. So they cannot tell a removed id from one that was never saved, which must get 404, nor compute its verdict.
Any migration needs the archive files, which no node has; `restore` with them is that migration. `test_upgrades.py` runs it, and expects the bug without it.
