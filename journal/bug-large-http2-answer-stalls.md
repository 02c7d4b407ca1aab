# A large HTTP/2 answer stops for good

Reports: v4 public 4, lead L9, v5 operations 1
Status: fixed

An independent tester (a model) read a batch's answer of 3.5 MB with `curl --http2`, over TLS and 100 Mbit/s. It stopped at 1.59 MB every time, and so did other reads on that connection.

**Cause.** A stream waits if the socket's queue plus the unsent batch reach the high-water mark, and only a writability event or a client's frame resumed it. If the socket drained before the batch was written, the
channel never became unwritable, so no event came.

**Fix.** Every sent batch resumes the waiting streams. A stream now waits either for an open batch, which a task will send, or for an unwritable channel, which has an event.

**Test.** `test_large_responses.py` reads the answer with curl and nghttp at 3, 12 and 100 MB/s, and with windows of 64 kB to 1 GB. On 0.4.0 curl times out. Its first version, with `curl --limit-rate`,
passed on 0.4.0: with loopback's 64 kB segments the kernel's buffer takes nearly the whole answer, so the test's proxy sets a segment size of 1,400. `Http2OutputTest` has the interleaving. The tester's check now takes 0.4 to 0.7 s.

**Cost.** One test of an empty set for each batch.
