# A short outage of a disk counts as damage

Reports: a review of the scrub
Status: fixed

A reviewer (a model) read that three failed reads within 2 s make a node set a healthy store aside. An outage of shared storage could do that to several nodes at once. With every read of a data directory failing, a running node discarded its stores, and a starting one its log too.

**Cause.** `ReadCheck` looked only at the file whose read had failed.

| option | assessment |
|---|---|
| confirm it in the scrub's next pass | A start and a request have no next pass, and an outage can outlast any delay |
| a synced write as the probe | It fails on a full disk, and in the commands that only read |
| **read other files after each failure** | Chosen |

**Fix.** A failed read counts as damage only if, after each of the three attempts, one of the eight largest other files of that data directory and device can be read with direct I/O. Otherwise it is an I/O error: a scrub tries again in its next pass, and a node that needs the data exits without discarding any.

**Remains.** Where the JDK allows no direct I/O, as with blocks above 4 KiB, the page cache can answer the probe.

**Test.** `test_outage_of_a_disk_is_no_damage`; both cases failed before.
