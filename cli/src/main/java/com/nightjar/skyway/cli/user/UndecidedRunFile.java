package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.cli.UsageException;
import com.nightjar.skyway.model.PlanId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Records a run of {@code amend} until its outcome is known. The saved plans cannot tell its
 * repetition from a further change with the same options.
 */
final class UndecidedRunFile {
  /** A later run is a further change. */
  private static final Duration MAX_AGE = Duration.ofHours(1);

  /** What a run resolved its reference and its relative times to. */
  record Run(PlanId flightId, Instant time) {}

  private final Path path;

  /** {@code options} is equal for the repetitions of one command. */
  UndecidedRunFile(Path sessionFile, String options) {
    path = createPath(sessionFile, "amend", options);
  }

  /**
   * Returns the file beside {@code sessionFile} for the runs of one {@code kind} with {@code
   * options}.
   */
  static Path createPath(Path sessionFile, String kind, String options) {
    return Path.of(
        sessionFile.toAbsolutePath()
            + "."
            + kind
            + "-"
            + UUID.nameUUIDFromBytes(options.getBytes(StandardCharsets.UTF_8)));
  }

  @Nullable Run findRun(Instant now) throws IOException {
    List<String> lines = Files.exists(path) ? Files.readAllLines(path) : List.of();
    if (lines.size() != 2) {
      return null;
    }
    Run run = new Run(UsageException.parseId(lines.getFirst()), Instant.parse(lines.get(1)));
    return run.time().plus(MAX_AGE).isAfter(now) ? run : null;
  }

  void writeRun(Run run) throws IOException {
    Path directory = Files.createDirectories(Objects.requireNonNull(path.getParent()));
    Path temporaryFile =
        Files.write(
            Files.createTempFile(directory, "amend", ".tmp"),
            List.of(run.flightId().toString(), run.time().toString()),
            StandardOpenOption.SYNC);
    Files.move(temporaryFile, path, StandardCopyOption.ATOMIC_MOVE);
  }

  void deleteRun() throws IOException {
    if (Files.exists(path)) {
      Files.deleteIfExists(path);
    }
  }
}
