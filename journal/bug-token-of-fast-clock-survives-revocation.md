# A token from a fast clock survives its revocation

Reports: known 17
Status: open

The project's earlier reviews recorded this.
`revoke-tokens` misses a token whose issuer's clock was ahead.

**Cause.** A revocation compares `iat` with its own time. A node with an empty disk is also reported to trust its files' keys until it has caught up; that was not reproduced.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py token-of-fast-clock-survives-revocation`, which expects the failure.
