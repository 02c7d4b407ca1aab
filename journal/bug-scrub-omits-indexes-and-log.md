# The scrub omits the indexes, the stubs and the log

Reports: K44, a minor find of v4 public
Status: fixed

An independent tester (a model) damaged an id run, which nothing noticed for two minutes. Another saw that the scrub missed a bad sector while its page was cached. Such damage accumulates on all nodes, until one merge ends them together, or a restart loses a log.

**Cause.** The scrub read only blocks and descriptors. It read the descriptors, and each block after a failed direct read, through the page cache. It only logged a deleted block file.

**Fix.** Every scrub reads by path and with direct I/O. A pass over the blocks can take two days, so the indexes and the log have a thread each.

| file | option | assessment |
|---|---|---|
| tables | `RocksDB.verifyChecksum` | The binding cannot limit its rate. It reads open descriptors through the page cache, and so sees neither the disk nor a deletion |
| | **an `SstFileReader` for each table** | Chosen. The pause follows the whole table, so the reads come in bursts |
| manifest | the check of an open | It takes a truncated file for a torn one, which a test showed |
| | **that, and the size that RocksDB has committed** | Chosen |
| log | exit, and recover as with an empty disk | It gives up votes that are intact in memory, and can cost a bare majority |
| | **continue in the next segment** | Chosen. The next truncation deletes the damaged one instead of recycling it. A damaged prepared segment is prepared again |

A false report would make all nodes discard their stores. So a failure counts only if the database or the id index still lists that file afterwards, for a run under the merge's lock.

**Tests.** `ScrubTest`, `test_scrub_repairs_an_unreadable_block_whose_page_is_cached`, and the running cases of the [damage sweep](damage-sweep.md).

**Cost.** Up to 2 MiB/s more reads, of which an idle node makes about 0.6 for its two log segments. Their effect on latency under load was not measured.
