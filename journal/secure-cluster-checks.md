# Long fuzzing, and a first use of the commands

## Fuzzing

The seeded tests ran once at commit 014f739 with a new seed (77), larger counts and a heap of 512 MiB. None crashed, hung or ran out of
memory. They mutate valid input at random, without coverage guidance. The times include suspensions on a busy machine.

| parser | test | cases | seconds |
|---|---|---|---|
| plans as JSON and encoded; times | `PlanFuzzTest` | `skyway.fuzz.cases` of 10 million | 474 |
| replication frames with a valid checksum | `FrameCodecTest` | 20 million | 143 |
| proposals, votes, requests and results | `MessageFuzzTest` | 1 million for each message | 54 |
| transport frames | `FramesTest` | 3 million | 145 |
| peer connections | `PeerTransportTest` | 10,000 | 2 |
| the write-ahead log | `WriteAheadLogTest` | 300,000 | 367 |
| import files | `FlightImportTest` | 30,000 | 511 |

Seven public sample files, saved again in 264 variants (encodings, line ends, number and date forms), gave no silent misreading.

## First use

A model that had not written the commands followed the manual as an operator and as the authority.

| finding | change |
|---|---|
| With only scope `constraints`, `close-area` froze the area and then failed with "expected scope plans", naming no freeze. | It checks both scopes first. |
| `close-area`, then again with `--withdraw` as it advises, makes two freezes. The second "to reopen" line left the area closed. | It lists the other freezes. Cancelling them too could reopen another incident's area. |
| `reconfigure` said to copy the cluster directory to every node, which includes the CA key. | It names what to leave out. |
| Resending an excluded plan said "is full" although the cell had been freed. | `submit` says that a new attempt needs a new reference. |
| `occupancy --plans` showed a freeze as "reserved cells: 0, constraints: 1". | It describes each constraint. |
| `http://` to a secure node, an endpoint without a scheme, a GeoJSON file given to `submit`, and `backup` with an operator's token gave library messages or a digest mismatch. | Each names the remedy. |
| The console knew `dallas` but not `Dallas`. | Names ignore case. |
| Each killed node left H3's native library in the temporary directory. | A node deletes it after loading. |
