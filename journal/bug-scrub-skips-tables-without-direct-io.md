# Without direct I/O, the scrub skips the tables and the stubs

Reports: a review of the scrub
Status: fixed

A reviewer (a model) read this. The log needs `O_DIRECT`, so it takes a store on another file system. Each pass then ended at its first table with "a scrub has failed", and damage stayed unnoticed.

**Cause.** The check of a table inferred direct I/O from the block size. All other reads tried to open the file with it, and fell back.

**Fix.** Both use that attempt.

**Test.** `test_scrub_checks_tables_without_direct_io`, which failed before.
