package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.ScriptedMember.createBallot;
import static com.nightjar.skyway.replication.ScriptedMember.createHorizon;
import static com.nightjar.skyway.replication.ScriptedMember.createPayload;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class FrameCodecTest {
  private final FrameCodec codec = new FrameCodec(3);

  @Test
  void decodesWhatItEncodes() {
    Frame frame = createFrame();
    Frame decoded = codec.decodeFrame(codec.encodeFrame(frame));
    assertThat(decoded).usingRecursiveComparison().isEqualTo(frame);
  }

  @Test
  void rejectsEveryChangedByteAndEveryTruncation() {
    byte[] bytes = encodeBytes();
    for (int index = 0; index < bytes.length; index++) {
      ByteBuffer changed = ByteBuffer.wrap(bytes.clone()).put(index, (byte) (bytes[index] ^ 4));
      ByteBuffer truncated = ByteBuffer.wrap(bytes, 0, index);
      assertThatThrownBy(() -> codec.decodeFrame(changed))
          .isInstanceOf(MalformedDataException.class);
      assertThatThrownBy(() -> codec.decodeFrame(truncated))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void throwsOnlyMalformedDataExceptionForGarbageWithValidChecksum() {
    SplittableRandom random = new SplittableRandom(1);
    byte[] original = encodeBytes();
    int rejectedCount = 0;
    for (int attempt = 0; attempt < 20_000; attempt++) {
      byte[] bytes =
          Arrays.copyOf(original, original.length - random.nextInt(2) * random.nextInt(99));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      CRC32C checksum = new CRC32C();
      checksum.update(bytes, 0, bytes.length - Integer.BYTES);
      try {
        codec.decodeFrame(
            ByteBuffer.wrap(bytes).putInt(bytes.length - Integer.BYTES, (int) checksum.getValue()));
      } catch (MalformedDataException e) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isGreaterThan(10_000);
  }

  @Test
  void namesMemberCountOfAnotherGroupSize() {
    assertThatThrownBy(() -> new FrameCodec(5).decodeFrame(ByteBuffer.wrap(encodeBytes())))
        .hasMessage("memberCount is 3, expected 5 to 5");
  }

  @Test
  void rejectsLogRecordOfUnknownVersion() {
    ScriptedMember member = new ScriptedMember(3, 0);
    Replicator replicator =
        Replicators.createReplicator(ScriptedMember.createConfig(3, 1), member, member);
    assertThatThrownBy(() -> replicator.replayRecord(0, ByteBuffer.wrap(new byte[] {9})))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("record version is 9");
  }

  private byte[] encodeBytes() {
    ByteBuffer encoded = codec.encodeFrame(createFrame());
    byte[] bytes = new byte[encoded.remaining()];
    encoded.get(bytes);
    return bytes;
  }

  private static Frame createFrame() {
    long first = createBallot(1, 1);
    long second = createBallot(2, 2);
    List<LogEntry> entries =
        List.of(createHorizon(first, 800), createPayload(first, 5), LogEntry.createSeal(second, 9));
    List<StreamReport> reports =
        List.of(
            StreamReport.EMPTY,
            new StreamReport(
                second,
                new LogTail(first, 7),
                5,
                new FenceState(new Fence(first, 6, 99), new CommitLimit(first, 7, false))),
            new StreamReport(second, new LogTail(second, 3), 3));
    return new Frame(
        4,
        true,
        new long[] {1, 2, 3},
        new long[] {1, 0, 2},
        new ClockSample(1, 2, 3, 4, 5, 6, 7, 8),
        new PeerReport(
            true,
            false,
            true,
            true,
            3,
            2,
            5,
            6,
            7,
            8,
            1,
            2,
            3,
            4,
            new LinkReport(7, 8, 9, 10, 11, 12, true),
            new RecoveryReport(true, false, true, 1, 6, 4, true, true, true, true),
            reports),
        List.of(new Segment(1, second, 2, 0, 0, 77, entries)),
        List.of(new FetchRequest(2, 1, List.of(new LogTail(first, 4)))),
        List.of(new BaseOffer(0, new LogBase(5, first, 6, 4))));
  }
}
