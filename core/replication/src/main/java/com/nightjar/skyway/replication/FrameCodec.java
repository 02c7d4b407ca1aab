package com.nightjar.skyway.replication;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** The wire format of a {@link Frame}: a version, big-endian fields and a CRC-32C. */
final class FrameCodec {
  static final int MAX_FRAME_BYTES = 8 << 20;

  private static final int VERSION = 2;
  private static final int FETCH_RESPONSE_FLAG = 1;
  private static final int MACHINES_FLAG = 2;

  /** Exceeds the size of everything but the segments, for the largest group. */
  private static final int MAX_FIXED_BYTES = 64 << 10;

  private static final long MAX_CLOCK_MICROS = 1L << 60;

  private final int memberCount;
  private final FieldCodec fields;
  private final ReportCodec reports;
  private final CRC32C checksum = new CRC32C();
  private ByteBuffer output = ByteBuffer.allocate(2 * MAX_FIXED_BYTES);

  FrameCodec(int memberCount) {
    this.memberCount = memberCount;
    this.fields = new FieldCodec(memberCount);
    this.reports = new ReportCodec(memberCount);
  }

  /** Returns a buffer that is valid until the next call. */
  ByteBuffer encodeFrame(Frame frame) {
    int byteCount = MAX_FIXED_BYTES;
    for (Segment segment : frame.segments()) {
      byteCount += segment.getByteCount();
    }
    output = FieldCodec.ensureRemaining(output.clear(), byteCount);
    output
        .put((byte) VERSION)
        .put((byte) memberCount)
        .put(
            (byte)
                ((frame.isFetchResponse() ? FETCH_RESPONSE_FLAG : 0)
                    | (frame.machineIncarnations().length > 0 ? MACHINES_FLAG : 0)));
    output.putLong(frame.sequence());
    FieldCodec.writeIncarnations(output, frame.incarnations());
    FieldCodec.writeIncarnations(output, frame.machineIncarnations());
    writeClocks(frame.clocks());
    ReportCodec.writeReport(output, frame.report());
    output.put((byte) frame.segments().size());
    for (Segment segment : frame.segments()) {
      FieldCodec.writeSegment(output, segment);
    }
    output.put((byte) frame.requests().size());
    for (FetchRequest request : frame.requests()) {
      writeRequest(request);
    }
    output.put((byte) frame.offers().size());
    for (BaseOffer offer : frame.offers()) {
      FieldCodec.writeBase(output.put((byte) offer.stream()), offer.base());
    }
    return output.putInt(computeChecksum(output.slice(0, output.position()))).flip();
  }

  /** Decodes a whole frame, allocating in proportion to its size, or throws. */
  Frame decodeFrame(ByteBuffer frame) {
    FieldCodec.requireRange("frame length", frame.remaining(), Long.BYTES, MAX_FRAME_BYTES);
    ByteBuffer input = frame.slice();
    FieldCodec.requireRange("frame version", input.get(0), VERSION, VERSION);
    int bodyLength = input.limit() - Integer.BYTES;
    int expected = computeChecksum(input.slice(0, bodyLength));
    FieldCodec.requireRange("frame checksum", input.getInt(bodyLength), expected, expected);
    try {
      Frame decoded = readFrame(input.limit(bodyLength).position(1));
      FieldCodec.requireRange("trailing byte count", input.remaining(), 0, 0);
      return decoded;
    } catch (BufferUnderflowException e) {
      throw new MalformedDataException("frame of " + bodyLength + " bytes ends in a field", e);
    }
  }

  private int computeChecksum(ByteBuffer body) {
    checksum.reset();
    checksum.update(body);
    return (int) checksum.getValue();
  }

  private void writeClocks(ClockSample clocks) {
    output.putLong(clocks.monotonicMicros());
    output
        .putLong(clocks.wallMicros())
        .putLong(clocks.steeredMicros())
        .putLong(clocks.uncappedMicros())
        .putLong(clocks.floorMicros())
        .putLong(clocks.serviceMicros());
    output.putLong(clocks.echoedMicros()).putLong(clocks.echoDelayMicros());
  }

  private void writeRequest(FetchRequest request) {
    output.put((byte) request.stream()).putLong(request.commitIndex());
    output.put((byte) request.tails().size());
    for (LogTail tail : request.tails()) {
      output.putLong(tail.ballot()).putLong(tail.index());
    }
  }

  private Frame readFrame(ByteBuffer input) {
    FieldCodec.requireRange("memberCount", input.get(), memberCount, memberCount);
    int flags = input.get();
    long sequence = FieldCodec.readUnsigned(input, "sequence");
    long[] incarnations = fields.readIncarnations(input);
    long[] machines =
        (flags & MACHINES_FLAG) != 0 ? fields.readIncarnations(input) : Frame.NO_MACHINES;
    ClockSample clocks =
        new ClockSample(
            readClock(input),
            readClock(input),
            readClock(input),
            readClock(input),
            readClock(input),
            readClock(input),
            readClock(input),
            readClock(input));
    PeerReport report = reports.readReport(input);
    List<Segment> segments = new ArrayList<>();
    for (int count = readCount(input, "segment count", memberCount); count > 0; count--) {
      segments.add(fields.readSegment(input));
    }
    List<FetchRequest> requests = new ArrayList<>();
    for (int count = readCount(input, "request count", memberCount); count > 0; count--) {
      requests.add(readRequest(input));
    }
    List<BaseOffer> offers = new ArrayList<>();
    for (int count = readCount(input, "offer count", memberCount); count > 0; count--) {
      offers.add(new BaseOffer(fields.readStream(input), fields.readBase(input)));
    }
    boolean isFetchResponse = (flags & FETCH_RESPONSE_FLAG) != 0;
    return new Frame(
        sequence,
        isFetchResponse,
        incarnations,
        machines,
        clocks,
        report,
        segments,
        requests,
        offers);
  }

  private static long readClock(ByteBuffer input) {
    return FieldCodec.requireRange("clock", input.getLong(), -MAX_CLOCK_MICROS, MAX_CLOCK_MICROS);
  }

  private static int readCount(ByteBuffer input, String field, int maximum) {
    return (int) FieldCodec.requireRange(field, input.get(), 0, maximum);
  }

  private FetchRequest readRequest(ByteBuffer input) {
    int stream = fields.readStream(input);
    long commitIndex = FieldCodec.readIndex(input, "commitIndex");
    List<LogTail> tails = new ArrayList<>();
    for (int count = readCount(input, "tail count", FetchRequest.MAX_TAIL_COUNT);
        count > 0;
        count--) {
      tails.add(new LogTail(fields.readBallot(input), FieldCodec.readIndex(input, "tail index")));
    }
    return new FetchRequest(stream, commitIndex, tails);
  }
}
