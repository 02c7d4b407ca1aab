package com.nightjar.skyway.checker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Records that can be read repeatedly, and need not fit in memory. */
@FunctionalInterface
public interface RecordSource<T> {
  /** The records of one file that are visited in parallel. */
  int BATCH_SIZE = 16_384;

  /** Passes each record to {@code visitor}, in any order and from any number of threads. */
  void visitRecords(Consumer<T> visitor);

  default void writeFile(RecordFile<T> format, Path file, String label) throws IOException {
    try (RecordFile.Appender<T> appender = format.createFile(file, label)) {
      visitRecords(record -> {
        synchronized (appender) {
          try {
            appender.appendRecord(record);
          } catch (IOException exception) {
            throw new UncheckedIOException(exception.getMessage(), exception);
          }
        }
      });
    }
  }

  /** Returns a source that reads {@code files} in parallel. */
  static <T> RecordSource<T> ofFiles(RecordFile<T> format, List<Path> files) {
    return visitor ->
        files.parallelStream()
            .forEach(file -> {
              try {
                List<T> batch = new ArrayList<>();
                format.visitRecords(
                    file,
                    record -> {
                      batch.add(record);
                      if (batch.size() == BATCH_SIZE) {
                        batch.parallelStream().forEach(visitor);
                        batch.clear();
                      }
                    });
                batch.forEach(visitor);
              } catch (IOException exception) {
                throw new UncheckedIOException(exception.getMessage(), exception);
              }
            });
  }
}
