package com.nightjar.skyway.server.cluster;

import com.nightjar.skyway.membership.VersionState;
import com.nightjar.skyway.storage.DurableFiles;
import com.nightjar.skyway.storage.SmallFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The {@code cluster-version} file of a data directory. Every release from 0.4.0 reads this format.
 */
final class VersionFile {
  private static final String FILE_NAME = "cluster-version";
  private static final Pattern FIELDS =
      Pattern.compile("active=(\\d{1,5}) pinned=(\\d{1,5}) base_version=(\\d{1,18})");

  private VersionFile() {}

  /** Returns nothing for a missing or damaged file, which the peers then replace. */
  static Optional<VersionState> readState(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    String text = new String(SmallFiles.readContent(file), StandardCharsets.ISO_8859_1);
    return Optional.of(FIELDS.matcher(text))
        .filter(Matcher::lookingAt)
        .map(fields ->
            new VersionState(
                Integer.parseInt(fields.group(1)),
                Integer.parseInt(fields.group(2)),
                Long.parseLong(fields.group(3))))
        .filter(state -> formatState(state).equals(text));
  }

  static void writeState(Path directory, VersionState state) throws IOException {
    DurableFiles.createDirectory(directory);
    DurableFiles.replaceFile(
        directory.resolve(FILE_NAME), formatState(state).getBytes(StandardCharsets.ISO_8859_1));
  }

  private static String formatState(VersionState state) {
    String fields =
        "active="
            + state.active()
            + " pinned="
            + state.pinned()
            + " base_version="
            + state.baseVersion();
    return fields
        + " checksum="
        + DurableFiles.computeChecksum(fields.getBytes(StandardCharsets.ISO_8859_1))
        + "\n";
  }
}
