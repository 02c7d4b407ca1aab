# A power loss undoes a key rotation in the cluster directory

Reports: tools 3
Status: fixed

An independent tester (a model), area tools, cut the power of the administrator's machine just after `config token-keys --revoke-earlier`. The directory then had the
revoked keys again, so every later rotation failed, and the way out made the revoked tokens valid.

**Cause.** `ClusterFileWriter` synced a file, but not its directory after the rename. It writes all keys, certificates and `cluster.json`.

**Fix.** It creates directories and renames through `DurableFiles`.

**Test.** `ClusterFileWriterTest` records the JVM's sync calls; it failed before.

**Cost.** One more sync for each of those files.
