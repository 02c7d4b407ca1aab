# A flipped bit switches off the checksum of the identity file

Reports: the [damage sweep](damage-sweep.md)
Status: fixed

After a flip in the value of `shard_map`, every start exited with `belongs to another shard map`.

**Cause.** A file without the field `checksum` passes, and nothing wrote it again. So a flip in that field's name, in an earlier case, switched the check off for good.

**Fix.** A start writes such a file again.

**Remains.** Both flips between two starts still need an operator.

**Test.** `DataDirectoryTest.damagedNameOfChecksumDoesNotDisableItForLaterStarts`.
