# A restore into a new directory keeps the old cluster's token keys

Reports: backup 15, client 1
Status: fixed

An independent tester (a model), area backup, ran `init`, then rotated the old cluster's keys, and restored its backup into the new directory. The restored
cluster accepted the old cluster's tokens, and refused its own.

**Cause.** Of the file's key set and the replicated one, the later counts, and the restore copied the file with its old time.

**Fix.** The restore refuses a directory whose keys are older than the replicated ones and in none of their sets, and names the command that makes them newer.

My first fix gave such keys a later time instead. Another independent tester, area client, showed that an early copy of the same directory looks alike if its keys were revoked through
the files, so that fix revived them. The backup cannot tell the two cases apart.

**Test.** `RestoreKeysTest`, which failed before, and also covers the outdated copy.

**Cost.** A restore's first pass decodes every plan, not only the last week's; unmeasured.
