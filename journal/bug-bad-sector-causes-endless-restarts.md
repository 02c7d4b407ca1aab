# A bad sector in most files causes endless restarts

Reports: v4 core 6, v4 public 7, L11
Status: fixed

Two independent testers (models) made one sector return EIO, by flipping a bit below btrfs. In the descriptors, an id run, a RocksDB table, `identity.properties` or `disk-history`, the node exited at every start, and set nothing aside.

**Cause.** Each reader had its own idea of a failed read. A mapping raises `InternalError`, which nothing caught. RocksDB's I/O errors counted as transient. The small files' readers passed the error on.

**Fix.** Every reader now repeats exactly the failed read through `ReadCheck`: three failures are corruption, and a success means a transient error.

| file | option | assessment |
|---|---|---|
| any | check all files after any failure (the tester's suggestion) | Reads 200 GB on a partition's thread, whose stall detector ends the node before the marker is written |
| descriptors | catch `InternalError` | The JVM raises it later than the read, and the binary search reads unchecked values |
| | **plain reads through a cache of 3 MB** | Chosen. It also ends L11: each checkpoint mapped the last region again, and only a collection unmapped the old one |
| runs | plain reads | Every new plan probes their filters |
| | **keep the mapping** | A failed read fails the page's checksum. On that path a native call makes the JVM raise the error inside our `try` |
| tables | **check the file that RocksDB's message names** | A compaction's error reaches us only as text |

**Tests.** `test_node_with_an_unreadable_file_recovers_from_its_peers` has three more files. `failedReadOfMappedRunIsCorruption` truncates a mapped run, in interpreted and in compiled code, and `checkpointsAccumulateNoMappingsOfDescriptors` counts mappings. The testers' scripts showed the restarts on 0.4.0.

The [damage sweep](damage-sweep.md) covers every kind of file.

**Cost.** A random lookup of a stored plan by position took these CPU times, in three alternating runs on a busy machine. The lookup of an absent id, which a new plan makes, did not change.

| plans | 0.4.0 | cache of pages | with each page's last position |
|---|---|---|---|
| 100,000 | 1.8 to 3.6 µs | 2.3 to 3.3 µs | 2.7 to 4.2 µs |
| 3,000,000 | 3.4 to 4.1 µs | 12.6 to 14.9 µs | 5.0 to 6.6 µs |

The cache alone was a wrong guess: the lower levels of a search miss it, so the reader now also keeps the last position of each page.
