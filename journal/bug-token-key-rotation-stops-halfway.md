# A key rotation stops halfway

Reports: layout 10, layout 14
Status: open

An independent tester (a model), area layout, found this.
`config token-keys` fails halfway with `--base-version`, or if its first node is cut off, and earlier tokens then stay valid.

**Cause.** Each of its changes is compared with the one option. A stale node answers 401 for the new key, and the client does not fail over.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py token-key-rotation-stops-halfway`, which expects the failure.
