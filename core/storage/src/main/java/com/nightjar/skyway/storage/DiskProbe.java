package com.nightjar.skyway.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Tells damage to one file from an outage of its disk, which can hit several nodes at once. */
final class DiskProbe {
  private static final int MAX_PROBE_COUNT = 8;

  private record Candidate(Path file, long byteCount) {}

  private DiskProbe() {}

  /** Returns whether another file on the disk of {@code file} is readable, or none exists. */
  static boolean canReadBeside(Path file) throws IOException {
    // A file system can keep a small file in its cached metadata.
    List<Candidate> candidates =
        listOtherFiles(file.toAbsolutePath()).stream()
            .sorted(Comparator.comparingLong(Candidate::byteCount).reversed())
            .limit(MAX_PROBE_COUNT)
            .toList();
    return candidates.isEmpty() || candidates.stream().anyMatch(DiskProbe::canRead);
  }

  /** Searches the data directory that holds {@code file}, or else only its parent. */
  private static List<Candidate> listOtherFiles(Path file) throws IOException {
    Path parent = file.resolveSibling("");
    Path root = parent;
    while (root != null && !IdentityFile.isPresent(root)) {
      root = root.getParent();
    }
    Object device = Files.getAttribute(parent, "unix:dev");
    List<Candidate> candidates = new ArrayList<>();
    Files.walkFileTree(
        root != null ? root : parent,
        Set.of(FileVisitOption.FOLLOW_LINKS),
        root != null ? Integer.MAX_VALUE : 1,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path other, BasicFileAttributes attributes) {
            if (attributes.isRegularFile()
                && attributes.size() > 0
                && !other.equals(file)
                && isOnDevice(other, device)) {
              candidates.add(new Candidate(other, attributes.size()));
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path other, IOException error) {
            // It has been deleted, or is lost+found.
            return FileVisitResult.CONTINUE;
          }
        });
    return candidates;
  }

  private static boolean isOnDevice(Path file, Object device) {
    try {
      return Files.getAttribute(file, "unix:dev").equals(device);
    } catch (IOException _) {
      return false;
    }
  }

  /** Reads the last byte, because an archive turns the start of a block file into a hole. */
  private static boolean canRead(Candidate candidate) {
    try (FileChannel channel = ReadCheck.openUncached(candidate.file())) {
      return ReadCheck.readAligned(channel, candidate.byteCount() - 1, 1).length == 1;
    } catch (IOException _) {
      return false;
    }
  }
}
