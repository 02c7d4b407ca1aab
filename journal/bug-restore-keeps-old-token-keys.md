# A restore into a new directory keeps the old cluster's token keys

Reports: backup 15
Status: fixed

An independent tester (a model), area backup, ran `init`, then rotated the old cluster's keys, and restored its backup into the new directory. The restored
cluster accepted the old cluster's tokens, and refused its own.

**Cause.** Of the file's key set and the replicated one, the later counts, and the restore copied the file with its old time.

**Fix.** If none of the directory's keys is in any replicated key set, the successor's file gets a later time than all of those. The report suggested comparing only with the last set.
That would revive revoked keys from an outdated copy of the same cluster's directory.

**Test.** `RestoreKeysTest`, which failed before, and also covers the outdated copy.

**Cost.** A restore's first pass decodes every plan, not only the last week's; unmeasured.
