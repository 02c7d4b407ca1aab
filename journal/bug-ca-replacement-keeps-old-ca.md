# A CA replacement keeps the old CA, and reports success

Reports: v4 maintenance 6
Status: fixed

An independent tester (a model) ran a restore between `ca add` and `ca switch`. Both later steps succeeded, and `finish` removed the *new* CA. The possibly leaked key went on signing.

**Cause.** `restore` did not copy `private/next-ca.key`, and `switch` took that file's absence for a repeated run. A crash of `add` between its two writes leaves the same state without a restore.

**Fix.** `restore` copies the key. `switch` and `finish` no longer infer the step from a missing file: they refuse unless the last CA in `ca.crt` signs, and advise another `add`. That also repairs a directory that 0.4.0 restored.

**Test.** `test_ca_replacement_continues_after_a_restore` and `test_ca_replacement_without_the_added_key_needs_another_ca` fail on 0.4.0. The tester's script passes.

**Cost.** None.
