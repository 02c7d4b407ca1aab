package com.nightjar.skyway.server.maintenance;

import com.nightjar.skyway.api.AirspaceJson;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.storage.DurableFiles;
import com.nightjar.skyway.storage.StoreBase;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A {@link History} in one file, independent of regions and shards.
 *
 * <p>Layout: magic number (8 bytes), version (4), then chunks of length (4), CRC32C (4) and
 * content. The first chunk holds the position, the airspace as JSON and the base. If it says so,
 * chunks of stubs and an empty chunk follow. Chunks of plans with their replacements follow, then
 * an empty chunk, then the {@link StateSummary}.
 */
public final class BackupFile implements History {
  static final String PARTIAL_SUFFIX = ".partial";

  private static final long MAGIC = 0x534b59574159424bL;
  private static final int VERSION = 4;
  private static final int CHUNK_BYTES = 1 << 20;

  private final Path file;
  private final long through;
  private final Airspace airspace;
  private final int version;
  private final @Nullable Lineage lineage;
  private final StoreBase base;
  private final boolean isIncremental;
  private final boolean hasStubChunks;
  private final @Nullable Loss loss;

  /** Runs once a file's content is durable, and before the file appears. */
  public interface CompletionAction {
    void completeFile(StateSummary summary) throws IOException;
  }

  /** Reads the header of {@code file}. */
  public BackupFile(Path file) throws IOException {
    this.file = file;
    try (DataInputStream input = new DataInputStream(Files.newInputStream(file))) {
      version = readVersion(input);
      BinaryReader header = readChunk(input);
      this.through = header.readLong();
      this.airspace = AirspaceJson.parseAirspace(header.readBytes());
      base = version == 1 ? StoreBase.NONE : StoreBase.readFrom(header);
      isIncremental = version > 1 && header.readBoolean();
      boolean hasKeptPositions = version > 3;
      Lineage storedLineage =
          version > 2
              ? header.readOptional(reader -> Lineage.readFrom(reader, hasKeptPositions))
              : null;
      hasStubChunks = header.hasRemaining() && header.readBoolean();
      loss = header.hasRemaining() ? header.readOptional(Loss::readFrom) : null;
      Lineage.Owner owner =
          header.hasRemaining() ? header.readOptional(Lineage.Owner::readFrom) : null;
      lineage = storedLineage == null ? null : storedLineage.withOwner(owner);
    }
  }

  /** Writes a new file that only its owner can read. It appears once it is complete and durable. */
  public static StateSummary writeFile(Path file, History history) throws IOException {
    return writeFile(file, history, _ -> {});
  }

  /** Like the other overload. The file does not appear if {@code action} fails. */
  public static StateSummary writeFile(Path file, History history, CompletionAction action)
      throws IOException {
    requireNewFile(file);
    Path directory = file.toAbsolutePath().resolveSibling("");
    DurableFiles.createDirectory(directory);
    deletePartialFiles(directory, Pattern.quote(file.getFileName().toString()));
    Path temporaryFile = Files.createTempFile(directory, file.getFileName() + ".", PARTIAL_SUFFIX);
    try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
      StateSummary summary =
          writeContent(new DataOutputStream(Channels.newOutputStream(channel)), history);
      channel.force(true);
      action.completeFile(summary);
      DurableFiles.renameFile(temporaryFile, file);
      return summary;
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  public static void requireNewFile(Path file) throws IOException {
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file + " exists; choose a new file name");
    }
  }

  /**
   * Deletes what killed calls of {@link #writeFile} left of the files whose names match {@code
   * nameRegex}. A concurrent call for such a file fails.
   */
  public static void deletePartialFiles(Path directory, String nameRegex) throws IOException {
    Pattern pattern = Pattern.compile(nameRegex + "\\.\\d+" + Pattern.quote(PARTIAL_SUFFIX));
    try (DirectoryStream<Path> paths =
        Files.newDirectoryStream(
            directory, path -> pattern.matcher(path.getFileName().toString()).matches())) {
      for (Path path : paths) {
        Files.deleteIfExists(path);
      }
    }
  }

  @Override
  public Airspace getAirspace() {
    return airspace;
  }

  @Override
  public long getThrough() {
    return through;
  }

  @Override
  public StoreBase getBase() {
    return base;
  }

  @Override
  public boolean isIncremental() {
    return isIncremental;
  }

  @Override
  public @Nullable Lineage findLineage() {
    return lineage;
  }

  @Override
  public @Nullable Loss findLoss() {
    return loss;
  }

  public Path getPath() {
    return file;
  }

  @Override
  public String toString() {
    return file.toString();
  }

  @Override
  public boolean mayLackLaterPlans() {
    return true;
  }

  @Override
  public void scanStubs(RecordVisitor visitor) throws IOException {
    if (!hasStubChunks) {
      return;
    }
    try (DataInputStream input = new DataInputStream(Files.newInputStream(file))) {
      readVersion(input);
      readChunk(input);
      for (BinaryReader stubs = readChunk(input); stubs.hasRemaining(); stubs = readChunk(input)) {
        while (stubs.hasRemaining()) {
          visitor.visitRecord(PlanRecord.readFrom(stubs));
        }
      }
    }
  }

  @Override
  public StateSummary scanPlans(Visitor visitor) throws IOException {
    try (PlanPages pages = new PlanPages()) {
      pages.visitRecords(visitor);
      return pages.check.getSummary();
    }
  }

  /**
   * Starts reading the plans. Like {@link #scanPlans}, it fails at the end if the digest differs.
   */
  public RecordPages openPlans() throws IOException {
    return new PlanPages();
  }

  private final class PlanPages implements RecordPages {
    private final DataInputStream input;
    private List<PlanRecord> page = new ArrayList<>();
    private final DigestCheck check =
        new DigestCheck((RecordVisitor) record -> page.add(record), base);
    private boolean hasStarted;

    PlanPages() throws IOException {
      input = new DataInputStream(Files.newInputStream(file));
    }

    @Override
    public List<PlanRecord> readPage() throws IOException {
      if (!hasStarted) {
        skipToPlans();
      }
      page = new ArrayList<>();
      while (page.isEmpty()) {
        BinaryReader plans = readChunk(input);
        if (!plans.hasRemaining()) {
          var _ =
              check.requireDigest(
                  StateSummary.readFrom(readChunk(input)).formatDigest(), file.toString());
          break;
        }
        while (plans.hasRemaining()) {
          check.visitRecord(
              version == 1
                  ? new PlanRecord(DecidedPlan.readFrom(plans), null)
                  : PlanRecord.readFrom(plans));
        }
      }
      return page;
    }

    @Override
    public void close() throws IOException {
      input.close();
    }

    private void skipToPlans() throws IOException {
      readVersion(input);
      readChunk(input);
      boolean isInStubs = hasStubChunks;
      while (isInStubs) {
        isInStubs = readChunk(input).hasRemaining();
      }
      hasStarted = true;
    }
  }

  private static StateSummary writeContent(DataOutputStream output, History history)
      throws IOException {
    output.writeLong(MAGIC);
    output.writeInt(VERSION);
    BinaryWriter chunk = new BinaryWriter(2 * CHUNK_BYTES);
    chunk.writeLong(history.getThrough());
    chunk.writeBytes(AirspaceJson.formatAirspace(history.getAirspace().getConfig()));
    history.getBase().writeTo(chunk);
    chunk.writeBoolean(history.isIncremental());
    Lineage lineage = history.findLineage();
    chunk.writeOptional(lineage, Lineage::writeTo);
    chunk.writeBoolean(true).writeOptional(history.findLoss(), Loss::writeTo);
    chunk.writeOptional(lineage == null ? null : lineage.owner(), Lineage.Owner::writeTo);
    writeChunk(output, chunk);
    RecordVisitor writeRecord =
        record -> {
          record.writeTo(chunk);
          if (chunk.getByteCount() >= CHUNK_BYTES) {
            writeChunk(output, chunk);
          }
        };
    history.scanStubs(writeRecord);
    endSection(output, chunk);
    StateSummary summary = history.scanPlans(writeRecord);
    endSection(output, chunk);
    summary.writeTo(chunk);
    writeChunk(output, chunk);
    return summary;
  }

  /** Writes the rest of {@code chunk}, and an empty chunk. */
  private static void endSection(DataOutputStream output, BinaryWriter chunk) throws IOException {
    if (chunk.getByteCount() > 0) {
      writeChunk(output, chunk);
    }
    writeChunk(output, chunk);
  }

  /** Writes and clears {@code chunk}. */
  private static void writeChunk(DataOutputStream output, BinaryWriter chunk) throws IOException {
    byte[] content = chunk.toByteArray();
    output.writeInt(content.length);
    output.writeInt(DurableFiles.computeChecksum(content));
    output.write(content);
    chunk.clear();
  }

  private int readVersion(DataInputStream input) throws IOException {
    ByteBuffer start = ByteBuffer.wrap(input.readNBytes(Long.BYTES + Integer.BYTES));
    if (start.limit() < Long.BYTES + Integer.BYTES || start.getLong() != MAGIC) {
      throw new IOException(file + " is not a Skyway backup");
    }
    int fileVersion = start.getInt();
    if (fileVersion < 1 || fileVersion > VERSION) {
      throw new IOException(
          "%s has format version %d, but this program reads versions up to %d"
              .formatted(file, fileVersion, VERSION));
    }
    return fileVersion;
  }

  private BinaryReader readChunk(DataInputStream input) throws IOException {
    try {
      int byteCount = input.readInt();
      int checksum = input.readInt();
      byte[] content = input.readNBytes(Math.max(0, byteCount));
      if (content.length != byteCount || DurableFiles.computeChecksum(content) != checksum) {
        throw new IOException(file + " is damaged or incomplete: a checksum does not match");
      }
      return new BinaryReader(content);
    } catch (EOFException exception) {
      throw new IOException(file + " is damaged or incomplete: it ends early", exception);
    }
  }
}
