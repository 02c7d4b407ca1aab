# One flipped bit in a frame's length blocks a peer link

Reports: recovery 15
Status: fixed

An independent tester (a model), area recovery, flipped a bit of a frame's length on a link without TLS. A bare majority then stopped for over 60 s.

**Cause.** The checksum is checked only once the whole frame has arrived, so the receiver waited for 8 MiB, and the arriving bytes kept the silence timeout away.

**Fix.** The header has the length's complement too. A mismatch closes the connection at once, and the peers open another.

**Test.** `FramesTest.refusesDamagedLengthBeforeThePayloadArrives`, which failed before.

**Cost.** 4 bytes a frame, in wire version 3.
