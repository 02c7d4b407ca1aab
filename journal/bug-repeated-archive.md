# An `archive` that was run again lost a replacement

Reports: backup 7
Status: partly fixed

An independent tester (a model) of maintenance found it. The command was killed after it had written its file, an old flight was withdrawn, and the command ran again.
An inquiry then showed the flight as active. If the file's modification time was later than its write, a lifted freeze could be listed as held.

The second run committed the first run's file, whose records lacked later replacements, and took its cutoff from the file's time.

It now writes the same plans again from the cluster, verifies that file, and replaces the old one atomically. The file's time is no longer used.
`ArchiveTest.repeatedRunAddsReplacementsSinceItsFileWasWritten` failed before the fix.

A repeated run writes the file once more, and needs its space twice meanwhile. One case remains, and was shown by pausing the command: a flight that ended before the cutoff, and is withdrawn during
the run itself, still lacks its `replaced_by` in the file. That cannot change what it held.
