# A key rotation stops halfway

Reports: layout 10, layout 14
Status: fixed

An independent tester (a model), area layout, found this.
`config token-keys` fails halfway with `--base-version`, or if its first node is cut off, and earlier tokens then stay valid.

**Cause.** Each of its changes is compared with the one option. A stale node answers 401 for the new key, and the client does not fail over.

**Fix.** `ChangeOptions` advances the expected version after each applied change. A stale node [answers 503](bug-stale-node-refuses-finally.md) for an unknown key, so the client fails over.

**Test.** `ConfigurationClusterTest.rotatesTokenKeysWithoutFilesOnNodes` and `FinalRefusalTest`. Both of the tester's scripts pass. The fix has no cost.
