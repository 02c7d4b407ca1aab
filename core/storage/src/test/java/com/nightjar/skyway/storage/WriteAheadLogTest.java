package com.nightjar.skyway.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WriteAheadLogTest {
  private final NavigableMap<Long, ByteBuffer> records = new TreeMap<>();
  @TempDir private Path directory;

  @Test
  void syncsAllBufferedRecordsInOneWrite() throws Exception {
    try (TestLog test = new TestLog(directory)) {
      for (int byteCount : new int[] {0, 1, 5000}) {
        test.log.appendRecord(TestLog.createRecord(1, byteCount));
      }
      assertThat(test.log.getBufferedByteCount()).isEqualTo(5013);
      test.log.requestSync();
      assertThat(test.events.take()).isEqualTo(3L);
      assertThat(test.log.getStatistics().syncCount()).isEqualTo(1);
      assertThat(test.log.getStatistics().writtenByteCount()).isEqualTo(8192);
    }
  }

  @Test
  void replaysRecordsOfAllSizesAcrossRestarts() throws Exception {
    Random random = new Random(1);
    for (int round = 0; round < 5; round++) {
      try (TestLog test = new TestLog(directory)) {
        assertThat(test.replayedRecords).isEqualTo(records);
        for (int index = 0; index < 40; index++) {
          ByteBuffer record = TestLog.createRecord(index, random.nextInt(1 << random.nextInt(22)));
          records.put(test.log.appendRecord(record), record);
          if (random.nextBoolean()) {
            test.log.requestSync();
          }
        }
      }
    }
    assertThat(replayLog()).hasSize(200).isEqualTo(records);
  }

  @Test
  void truncationKeepsLaterRecordsAndRecyclesSegments() throws Exception {
    try (TestLog test = new TestLog(directory)) {
      for (int index = 1; index <= 200; index++) {
        writeRecords(test, 1);
        test.log.truncateBefore(index - 20);
      }
    }
    NavigableMap<Long, ByteBuffer> replayed = replayLog();
    assertThat(replayed.firstKey()).isBetween(170L, 180L);
    assertThat(replayed).isEqualTo(records.tailMap(replayed.firstKey()));
    assertThat(TestFiles.listFiles(directory, "")).hasSizeLessThan(8);
  }

  @Test
  void sequenceNumbersContinueAfterEverythingIsTruncated() throws Exception {
    try (TestLog test = new TestLog(directory)) {
      test.log.truncateBefore(Long.MAX_VALUE);
      writeRecords(test, 14);
    }
    try (TestLog test = new TestLog(directory)) {
      assertThat(test.writeRecord(ByteBuffer.allocate(1))).isEqualTo(15);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 8, 10})
  void cutsOffTornTailAndContinues(int recordCount) throws Exception {
    writeLog(recordCount);
    invertFrameByte(recordCount);
    records.pollLastEntry();
    try (TestLog test = new TestLog(directory)) {
      assertThat(test.replayedRecords).isEqualTo(records);
      writeRecords(test, 10);
    }
    assertThat(replayLog()).isEqualTo(records);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 8, 9})
  void damagedFrameBeforeTheTailIsCorruption(int sequence) throws Exception {
    writeLog(10);
    invertFrameByte(sequence);
    assertThatThrownBy(this::replayLog).isInstanceOf(CorruptDataException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "gc.log",
        "1.log",
        "._0000000000000001.log",
        "0000000000000000.log",
        "2027010804300000.log",
        "notes.spare"
      })
  void ignoresAndKeepsStrayFile(String name) throws Exception {
    writeLog(20);
    Path strayFile = Files.writeString(directory.resolve(name), "text");
    try (TestLog test = new TestLog(directory)) {
      writeRecords(test, 20);
    }
    assertThat(replayLog()).hasSize(40).isEqualTo(records);
    assertThat(strayFile).hasContent("text");
  }

  @Test
  void usesDirectIoOnlyIfFramesAreWholeFileSystemBlocks() {
    assertThat(LogSegment.selectWriteOptions(512)).contains(ExtendedOpenOption.DIRECT);
    assertThat(LogSegment.selectWriteOptions(4096)).contains(ExtendedOpenOption.DIRECT);
    assertThat(LogSegment.selectWriteOptions(131_072)).containsExactly(StandardOpenOption.WRITE);
  }

  @ParameterizedTest
  @CsvSource({"4096, 32768", "8192, 32768", "12288, 16384", "12800, 13312", "8300, 16384"})
  void zeroedTailIsCorruption(int startOffset, int endOffset) throws Exception {
    writeLog(10);
    Path file = LogSegment.resolveFile(directory, 2);
    byte[] content = Files.readAllBytes(file);
    Arrays.fill(content, startOffset, endOffset, (byte) 0);
    Files.write(file, content);

    assertThatThrownBy(this::replayLog).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void truncatedSegmentIsCorruption() throws Exception {
    writeLog(10);
    Path file = LogSegment.resolveFile(directory, 2);
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 2 * LogFrame.BLOCK_BYTES));

    assertThatThrownBy(this::replayLog).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void recordsOfZerosInRecycledSegmentsAreNoCorruption() throws Exception {
    for (int round = 0; round < 10; round++) {
      try (TestLog test = new TestLog(directory)) {
        assertThat(test.replayedRecords.lastEntry()).isEqualTo(records.lastEntry());
        test.log.truncateBefore(Long.MAX_VALUE);
        for (int byteCount : new int[] {28_000, 28_000, 28_000, 28_000, 5000}) {
          ByteBuffer record = ByteBuffer.allocate(byteCount);
          records.put(test.writeRecord(record), record);
        }
      }
    }
  }

  /** The frames have 1 to 3 blocks, so most logs end inside a frame of the file's earlier use. */
  @Test
  void distinguishesOldContentOfRecycledSegmentFromDestroyedLastFrame() throws Exception {
    Random random = new Random(1);
    for (int round = 0; round < 20; round++) {
      try (TestLog test = new TestLog(directory)) {
        test.log.truncateBefore(Long.MAX_VALUE);
        for (int index = 0; index < 15; index++) {
          test.writeRecord(TestLog.createRecord(index, 1000 + 4096 * random.nextInt(3)));
        }
        test.writeRecord(TestLog.createRecord(0, 1000));
      }
      assertThat(LogReader.replayAndCheckEnd(directory, TestLog.IDENTITY, (_, _) -> {})).isNull();

      LogReader.SegmentExtent last =
          LogReader.readSegments(directory, TestLog.IDENTITY, (_, _) -> {}).stream()
              .filter(extent -> !extent.isEmpty())
              .toList()
              .getLast();
      byte[] original = Files.readAllBytes(last.segment().file());
      byte[] garbage = new byte[LogFrame.BLOCK_BYTES];
      random.nextBytes(garbage);
      Files.write(
          last.segment().file(),
          ByteBuffer.wrap(original.clone())
              .put(last.endOffset() - garbage.length, garbage)
              .array());
      assertThat(LogReader.replayAndCheckEnd(directory, TestLog.IDENTITY, (_, _) -> {}))
          .contains("unknown content");
      Files.write(last.segment().file(), original);
    }
  }

  @Test
  void missingSegmentIsCorruption() throws Exception {
    writeLog(20);
    Files.delete(LogSegment.resolveFile(directory, 2));
    assertThatThrownBy(this::replayLog).hasMessageContaining("the preceding segment is missing");
  }

  @Test
  void reportsFailureOnceAndNothingDurableAfterIt() throws Exception {
    Path logDirectory = directory.resolve("log");
    TestLog test = new TestLog(logDirectory);
    Files.move(logDirectory, directory.resolve("moved"));
    Object event;
    do {
      test.log.appendRecord(TestLog.createRecord(1, 10_000));
      test.log.requestSync();
      event = test.events.take();
    } while (event instanceof Long);

    for (int index = 0; index < 100; index++) {
      test.log.appendRecord(ByteBuffer.allocate(1 << 20));
    }
    test.close();
    assertThat(event).isInstanceOf(NoSuchFileException.class);
    assertThat(test.events).isEmpty();
  }

  @Test
  void rejectsRecordAboveTheBufferLimit() throws Exception {
    try (TestLog test = new TestLog(directory)) {
      ByteBuffer record = ByteBuffer.allocate(WriteAheadLog.MAX_BUFFERED_BYTES + 1);
      assertThatThrownBy(() -> test.log.appendRecord(record))
          .hasMessage("record has 67108865 bytes, limit is 67108864");
    }
  }

  /** Damage must give an exception or a prefix, never a changed record or a gap. */
  @Test
  void randomDamageNeverYieldsWrongRecords() throws Exception {
    Random random = new Random(1);
    try (TestLog test = new TestLog(directory)) {
      for (int index = 0; index < 20; index++) {
        ByteBuffer record = TestLog.createRecord(index, random.nextInt(9000));
        records.put(test.writeRecord(record), record);
      }
    }
    List<Path> files = TestFiles.listFiles(directory, LogSegment.SUFFIX);
    int corruptionCount = 0;
    int shortenedCount = 0;
    for (int round = 0; round < 3000; round++) {
      Path file = files.get(random.nextInt(files.size()));
      byte[] original = Files.readAllBytes(file);
      Files.write(file, damageContent(original.clone(), random));
      NavigableMap<Long, ByteBuffer> replayed = new TreeMap<>();
      try {
        LogReader.replayLog(directory, TestLog.IDENTITY, TestLog.collectRecords(replayed));
        assertThat(replayed).isEqualTo(records.headMap(replayed.size() + 1L));
        shortenedCount += replayed.size() < records.size() ? 1 : 0;
      } catch (CorruptDataException _) {
        corruptionCount++;
      }
      Files.write(file, original);
    }
    assertThat(corruptionCount).isPositive();
    assertThat(shortenedCount).isPositive();
  }

  private static byte[] damageContent(byte[] content, Random random) {
    int blockCount = content.length / LogFrame.BLOCK_BYTES;
    int blockOffset = random.nextInt(blockCount) * LogFrame.BLOCK_BYTES;
    switch (random.nextInt(5)) {
      case 0 -> content[random.nextInt(content.length)] ^= (byte) (1 << random.nextInt(8));
      case 1 -> content[blockOffset + random.nextInt(32)] = (byte) random.nextInt();
      case 2 -> Arrays.fill(content, blockOffset, blockOffset + LogFrame.BLOCK_BYTES, (byte) 0);
      case 3 ->
          System.arraycopy(
              content,
              random.nextInt(blockCount) * LogFrame.BLOCK_BYTES,
              content,
              blockOffset,
              LogFrame.BLOCK_BYTES);
      default -> {
        return Arrays.copyOf(content, random.nextInt(content.length));
      }
    }
    return content;
  }

  /** Writes frames of one block each, seven to a segment. */
  private void writeRecords(TestLog test, int recordCount) throws InterruptedException {
    for (int index = 0; index < recordCount; index++) {
      ByteBuffer record = TestLog.createRecord(records.size(), 1000);
      records.put(test.writeRecord(record), record);
    }
  }

  private void writeLog(int recordCount) throws Exception {
    try (TestLog test = new TestLog(directory)) {
      writeRecords(test, recordCount);
    }
  }

  private void invertFrameByte(int sequence) throws IOException {
    TestFiles.invertByte(
        LogSegment.resolveFile(directory, 1 + (sequence - 1) / 7),
        (1 + (sequence - 1) % 7) * LogFrame.BLOCK_BYTES + 500);
  }

  private NavigableMap<Long, ByteBuffer> replayLog() throws IOException {
    try (TestLog test = new TestLog(directory)) {
      return test.replayedRecords;
    }
  }
}
