package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.server.scheduling.PeriodicTask;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Sets each thread's scheduling by its name, because the JVM and RocksDB start theirs on demand.
 * Those that no verdict waits for run for hundreds of milliseconds at a time, and get a low
 * priority. The collector's, which all others wait for, get a short time slice. See
 * journal/scaling.md.
 */
public final class ThreadPriorities {
  /** Linux keeps the first 15 characters of a thread's name. */
  private static final Pattern JVM_NAMES = Pattern.compile("C2 CompilerThre|G1 Conc#\\d+");

  /** A tenth of the usual weight. */
  private static final int JVM_NICE_INCREMENT = 10;

  private static final Pattern STORE_NAMES = Pattern.compile("rocksdb:low|store");

  /**
   * Half of the usual weight. The store needs a tenth of a node's CPU time, also on a full
   * processor beside four other threads. See journal/bug-store-thread-starves.md.
   */
  private static final int STORE_NICE_INCREMENT = 3;

  private static final long SCAN_INTERVAL_SECONDS = 2;

  private ThreadPriorities() {}

  /** Starts a daemon thread that repeats {@link #setPriorities}. */
  public static void startScanning() {
    PeriodicTask.startTask(
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("priorities").daemon().factory()),
        Duration.ofSeconds(SCAN_INTERVAL_SECONDS),
        ThreadPriorities::setPriorities);
  }

  /** Handles the thread of {@code task}, a directory under /proc. */
  static void setPriority(Path task) throws IOException {
    String name = Files.readString(task.resolve("comm")).strip();
    long threadId = Long.parseLong(task.getFileName().toString());
    if (JVM_NAMES.matcher(name).matches()) {
      LinuxScheduler.markBatch(threadId, JVM_NICE_INCREMENT);
    } else if (STORE_NAMES.matcher(name).matches()) {
      LinuxScheduler.markBatch(threadId, STORE_NICE_INCREMENT);
    } else if (name.startsWith("GC Thread") || name.equals("VM Thread")) {
      LinuxScheduler.setTimeSlice(threadId, LinuxScheduler.SHORT_SLICE_NANOS);
    }
  }

  private static void setPriorities() {
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path task : tasks) {
        try {
          setPriority(task);
        } catch (IOException _) {
          // The thread has ended during the scan.
        }
      }
    } catch (IOException exception) {
      LoggerFactory.getLogger(ThreadPriorities.class).debug("a thread scan failed", exception);
    }
  }
}
