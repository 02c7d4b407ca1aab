# Data of 0.2.0 gives wrong answers without two manual upgrade steps

Reports: K11
Status: open

Both cases were reproduced with the real release. No fix exists for either, because the cluster's files lack the information; the changelog has a step for each.

| case | what is missing |
|---|---|
| After 0.2.0 lowered `default_noise_db`, a resend that states the old level books twice | [The old level](bug-default-noise-changes-identity.md). Clusters with different ones store the same bytes, and need different answers |
| A plan that 0.2.0 archived gets 404 by id, and 410 when it is resent | [Its stub](retention.md). That release deleted the id, which only the administrator's archive files have |

`test_upgrades.py` runs each case with its step, and expects the bug without it.
