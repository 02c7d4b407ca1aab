package com.nightjar.skyway.server.runtime;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The directories in which all nodes of one user on one machine keep small files. */
final class MachineFiles {
  /** Bounds the files that deleted clusters leave in a directory, at one page or less each. */
  static final int MAX_FILE_COUNT = 2048;

  private static final Set<PosixFilePermission> OWNER_PERMISSIONS =
      PosixFilePermissions.fromString("rwx------");

  private MachineFiles() {}

  /** Returns the directory that a reboot erases, and that no copy of a disk includes. */
  static Path getMemoryDirectory() throws IOException {
    return Path.of("/dev/shm", "skyway-" + readUserId());
  }

  /** Returns the wall clock minus the uptime. */
  static long readBootTimeMillis() {
    return System.currentTimeMillis() - System.nanoTime() / 1_000_000;
  }

  /** Returns the clock that all processes of one boot share. */
  static long readMonotonicMicros() {
    return System.nanoTime() / 1_000;
  }

  /** Returns what tells this machine from most clones: its id and its network cards' addresses. */
  static String readMachineIdentity() {
    Stream<Path> addressFiles =
        Stream.ofNullable(new File("/sys/class/net").listFiles())
            .flatMap(Arrays::stream)
            .filter(link -> new File(link, "device").exists())
            .map(link -> link.toPath().resolve("address"));
    return Stream.concat(Stream.of(Path.of("/etc/machine-id")), addressFiles)
        .map(MachineFiles::readOptionalFile)
        .sorted()
        .collect(Collectors.joining());
  }

  private static String readOptionalFile(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException _) {
      return "";
    }
  }

  static boolean isInMemory(Path directory) throws IOException {
    return Files.getFileStore(directory).type().equals("tmpfs");
  }

  private static Object readUserId() throws IOException {
    return Files.getAttribute(Path.of("/proc/self"), "unix:uid");
  }

  /** Every local user can create files in /dev/shm, and could otherwise forge one. */
  static void createMemoryDirectory(Path directory) throws IOException {
    Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(OWNER_PERMISSIONS));
    PosixFileAttributes attributes =
        Files.readAttributes(directory, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
    if (!attributes.permissions().equals(OWNER_PERMISSIONS)
        || !attributes.owner().equals(Files.getOwner(Path.of("/proc/self")))
        || !isInMemory(directory)) {
      throw new IOException(
          "expected a directory of user " + readUserId() + " with mode 700 on a tmpfs");
    }
  }

  static void deleteOldestFiles(Path directory) throws IOException {
    List<Path> oldestFiles;
    try (Stream<Path> files = Files.list(directory)) {
      oldestFiles =
          files
              .map(file -> Map.entry(file, file.toFile().lastModified()))
              .sorted(Map.Entry.<Path, Long>comparingByValue().reversed())
              .skip(MAX_FILE_COUNT)
              .map(Map.Entry::getKey)
              .toList();
    }
    for (Path file : oldestFiles) {
      Files.deleteIfExists(file);
    }
  }
}
