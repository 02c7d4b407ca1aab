package com.nightjar.skyway.checker;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.MalformedDataException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * A gzip file of length-prefixed records, after a line that names its format and version, and may
 * end with a label. The gzip trailer detects corruption and truncation.
 */
public record RecordFile<T>(
    String formatName, Function<BinaryReader, T> decoder, BiConsumer<T, BinaryWriter> encoder) {
  public static final RecordFile<HistoryEntry> HISTORY =
      new RecordFile<>("skyway history 1", HistoryEntry::readFrom, HistoryEntry::writeTo);
  public static final RecordFile<DecidedPlan> LISTING =
      new RecordFile<>("skyway listing 2", DecidedPlan::readFrom, DecidedPlan::writeTo);

  private static final int BUFFER_BYTES = 1 << 16;
  private static final int MAX_RECORD_BYTES = 1 << 26;
  private static final int END_MARK = -1;

  public Appender<T> createFile(Path path) throws IOException {
    return createFile(path, "");
  }

  public Appender<T> createFile(Path path, String label) throws IOException {
    OutputStream compressor = new FastGzipOutputStream(Files.newOutputStream(path));
    DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(compressor, BUFFER_BYTES));
    output.write(((formatName + " " + label).strip() + "\n").getBytes(StandardCharsets.UTF_8));
    return new Appender<>(output, encoder);
  }

  public List<T> readFile(Path path) throws IOException {
    List<T> records = new ArrayList<>();
    visitRecords(path, records::add);
    return records;
  }

  public String readLabel(Path path) throws IOException {
    return readContent(path, null);
  }

  public void visitRecords(Path path, Consumer<T> visitor) throws IOException {
    readContent(path, visitor);
  }

  /** Returns the label. Without a {@code visitor}, it reads no record. */
  private String readContent(Path path, @Nullable Consumer<T> visitor) throws IOException {
    try (InputStream file = Files.newInputStream(path);
        DataInputStream input =
            new DataInputStream(
                new BufferedInputStream(new GZIPInputStream(file, BUFFER_BYTES), BUFFER_BYTES))) {
      String label = readHeader(input);
      if (visitor == null) {
        return label;
      }
      for (int length = input.readInt(); length != END_MARK; length = input.readInt()) {
        if (length < 0 || length > MAX_RECORD_BYTES) {
          throw new MalformedDataException("a record length is " + length);
        }
        visitor.accept(decoder.apply(new BinaryReader(input.readNBytes(length))));
      }
      // Reading to the end verifies the checksum.
      if (input.read() != -1) {
        throw new MalformedDataException("data follows the end mark");
      }
      return label;
    } catch (EOFException | ZipException | MalformedDataException exception) {
      throw new IOException(
          "%s is not a complete \"%s\" file: %s"
              .formatted(
                  path,
                  formatName,
                  Objects.requireNonNullElse(exception.getMessage(), "it ends early")),
          exception);
    }
  }

  private String readHeader(DataInputStream input) throws IOException {
    byte[] name = formatName.getBytes(StandardCharsets.UTF_8);
    if (!Arrays.equals(input.readNBytes(name.length), name)) {
      throw new MalformedDataException("the header names another format");
    }
    StringBuilder label = new StringBuilder();
    for (byte next = input.readByte(); next != '\n'; next = input.readByte()) {
      label.append((char) next);
    }
    return label.toString().strip();
  }

  /** An open file, which is complete only after {@link #close}. */
  public static final class Appender<T> implements Closeable {
    private final DataOutputStream output;
    private final BiConsumer<T, BinaryWriter> encoder;
    private final BinaryWriter writer = new BinaryWriter(1024);

    private Appender(DataOutputStream output, BiConsumer<T, BinaryWriter> encoder) {
      this.output = output;
      this.encoder = encoder;
    }

    public void appendRecord(T record) throws IOException {
      writer.clear();
      encoder.accept(record, writer);
      output.writeInt(writer.getByteCount());
      output.write(writer.toByteArray());
    }

    @Override
    public void close() throws IOException {
      try (output) {
        output.writeInt(END_MARK);
      }
    }
  }

  private static final class FastGzipOutputStream extends GZIPOutputStream {
    FastGzipOutputStream(OutputStream output) throws IOException {
      super(output, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
