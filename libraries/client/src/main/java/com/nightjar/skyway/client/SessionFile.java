package com.nightjar.skyway.client;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Properties;
import java.util.UUID;
import java.util.function.UnaryOperator;

/** A file with one session token for each cluster, which several processes may share. */
final class SessionFile {
  /** A file lock excludes other processes only, and fails if its own process holds one. */
  private static final Object PROCESS_LOCK = new Object();

  private final Path path;
  private final String clusterKey;

  SessionFile(Path path, UUID clusterKey) {
    this.path = path.toAbsolutePath();
    this.clusterKey = clusterKey.toString();
  }

  /** Stores and returns the greater of {@code token} and the stored token. */
  String mergeToken(String token) {
    return updateToken(stored -> token.compareTo(stored) > 0 ? token : stored);
  }

  /** Empties the stored token if it is {@code token}. */
  void removeToken(String token) {
    updateToken(stored -> stored.equals(token) ? "" : stored);
  }

  private String updateToken(UnaryOperator<String> update) {
    synchronized (PROCESS_LOCK) {
      try {
        Files.createDirectories(Objects.requireNonNull(path.getParent()));
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw");
            FileLock _ = file.getChannel().lock()) {
          return updateFile(file, update);
        }
      } catch (IOException error) {
        throw new UncheckedIOException(
            "cannot update the session file " + path + ": " + error, error);
      }
    }
  }

  private String updateFile(RandomAccessFile file, UnaryOperator<String> update)
      throws IOException {
    byte[] content = new byte[Math.toIntExact(file.length())];
    file.readFully(content);
    Properties tokens = new Properties();
    tokens.load(new ByteArrayInputStream(content));
    if (!tokens.stringPropertyNames().stream()
        .allMatch(key -> key.length() == clusterKey.length())) {
      throw new IOException("it has other content than sessions; choose another file");
    }
    String storedToken = tokens.getProperty(clusterKey, "");
    String token = update.apply(storedToken);
    if (token.equals(storedToken)) {
      return storedToken;
    }
    tokens.setProperty(clusterKey, token);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    tokens.store(output, "Skyway session tokens by cluster");
    file.seek(0);
    file.write(output.toByteArray());
    file.setLength(output.size());
    return token;
  }
}
