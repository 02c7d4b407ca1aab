# A cluster restored from an outdated directory refuses its own tokens

Reports: third ops 4
Status: fixed

An independent tester (a model), area operations, restored with a copy of the cluster directory from before `--revoke-earlier`. New tokens got 401.

**Cause.** The nodes trust the backup's newer key set, but the restore copied the directory's revoked signing key.

**Fix.** If the backup's key set is newer, the successor gets that set, a new signing key and a new successor key. Valid tokens stay valid, and revoked ones invalid.
Refusing the restore would have cost the only copy's CA and every client's token.

**Test.** `RestoreKeysTest` now also signs and rotates in the restored directory, and failed before.
