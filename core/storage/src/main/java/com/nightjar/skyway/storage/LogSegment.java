package com.nightjar.skyway.storage;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One file of the log. Its first block holds the magic number (4 bytes), version (4), segment
 * number (8), salt (8), the length (2) and text of its {@link StateIdentity}, which version 1
 * lacks, from version 3 on {@code filledBytes} (4), and their CRC32C (4). {@link LogFrame}s follow.
 *
 * @param salt a random value that each frame repeats, so that neither the old content of a recycled
 *     file nor the content of a record can pass for a frame
 * @param filledBytes the length of the file's prefix in which no sector ever holds only zeros. It
 *     is 0 before version 3, whose unwritten space is zeros
 */
record LogSegment(Path file, long number, long salt, int filledBytes, BlockPrefixes prefixes) {
  static final String SUFFIX = ".log";

  private static final int MAGIC = 0x534b594c;
  private static final int VERSION = 3;
  private static final int IDENTITY_OFFSET = 24;

  static Path resolveFile(Path directory, long number) {
    return directory.resolve(HexFormat.of().toHexDigits(number) + SUFFIX);
  }

  /** Returns the files that are named by 16 hexadecimal digits and {@code suffix}, in order. */
  static List<Path> listFiles(Path directory, String suffix) throws IOException {
    Pattern name = Pattern.compile("[0-9a-f]{16}" + Pattern.quote(suffix));
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> name.matcher(String.valueOf(file.getFileName())).matches())
          .filter(Files::isRegularFile)
          .sorted()
          .toList();
    }
  }

  /**
   * Returns whether {@code file} has only the name of a segment. A segment with a destroyed header
   * differs from that by having a neighbour, or the first number.
   */
  static boolean isStrayFile(Path file) throws IOException {
    long number = HexFormat.fromHexDigitsToLong(String.valueOf(file.getFileName()), 0, 16);
    Path directory = file.resolveSibling("");
    boolean hasSegmentNumber =
        number == 1
            || (number > 1
                && (Files.exists(resolveFile(directory, number - 1))
                    || Files.exists(resolveFile(directory, number + 1))));
    try (InputStream input = Files.newInputStream(file)) {
      byte[] start = Arrays.copyOf(input.readNBytes(Integer.BYTES), Integer.BYTES);
      return !hasSegmentNumber && ByteBuffer.wrap(start).getInt() != MAGIC;
    }
  }

  /** Opens a segment file for writes that bypass the page cache. */
  static FileChannel openForWriting(Path file, OpenOption... extraOptions) throws IOException {
    Set<OpenOption> options =
        new HashSet<>(selectWriteOptions(Files.getFileStore(file).getBlockSize()));
    options.addAll(List.of(extraOptions));
    return FileChannel.open(file, options);
  }

  /**
   * The JDK allows direct I/O only in whole blocks of the file system, which are 128 KiB on ZFS.
   */
  static Set<OpenOption> selectWriteOptions(long fileSystemBlockBytes) {
    return LogFrame.BLOCK_BYTES % fileSystemBlockBytes == 0
        ? Set.of(StandardOpenOption.WRITE, ExtendedOpenOption.DIRECT)
        : Set.of(StandardOpenOption.WRITE);
  }

  /** Raises {@link IOException} for an intact segment that does not have {@code identity}. */
  static LogSegment decodeHeader(Path file, ByteBuffer content, StateIdentity identity)
      throws IOException {
    if (content.limit() < LogFrame.BLOCK_BYTES) {
      throw new CorruptDataException(file, "it is shorter than a header");
    }
    int version = content.getInt(4);
    int textOffset = IDENTITY_OFFSET + Character.BYTES;
    int textEndOffset =
        version == 1 ? IDENTITY_OFFSET : textOffset + content.getChar(IDENTITY_OFFSET);
    int checksumOffset = textEndOffset + (version < 3 ? 0 : Integer.BYTES);
    if (checksumOffset + Integer.BYTES > LogFrame.BLOCK_BYTES
        || content.getInt(checksumOffset)
            != DurableFiles.computeChecksum(content, 0, checksumOffset)) {
      throw new CorruptDataException(file, "the header's checksum does not match");
    }
    identity.requireMatch(
        file,
        version == 1
            ? null
            : StandardCharsets.UTF_8
                .decode(content.slice(textOffset, textEndOffset - textOffset))
                .toString());
    long number = content.getLong(8);
    if (content.getInt(0) != MAGIC
        || version > VERSION
        || !file.equals(resolveFile(file.resolveSibling(""), number))) {
      throw new IOException(
          "%s is an intact segment with number %x and version %d, which does not belong under that name"
              .formatted(file, number, version));
    }
    int filledBytes = version < 3 ? 0 : content.getInt(textEndOffset);
    BlockPrefixes prefixes = new BlockPrefixes(filledBytes);
    prefixes.recordContent(content, 0);
    return new LogSegment(file, number, content.getLong(16), filledBytes, prefixes);
  }

  /** Returns the value that keeps zeros in a record from being zeros on disk. */
  long getMask(long frameSalt) {
    return filledBytes == 0 ? 0 : frameSalt;
  }

  ByteBuffer encodeHeader(StateIdentity identity) {
    byte[] text = identity.formatText().getBytes(StandardCharsets.UTF_8);
    ByteBuffer header = LogFrame.allocateAligned(LogFrame.BLOCK_BYTES);
    header.putInt(MAGIC).putInt(VERSION).putLong(number).putLong(salt);
    header.putChar((char) text.length).put(text).putInt(filledBytes);
    return header.putInt(DurableFiles.computeChecksum(header, 0, header.position())).clear();
  }
}
