package com.nightjar.skyway.cli.dev;

import com.nightjar.skyway.cli.SkywayCommand;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A {@code skyway node} child process with this JVM's class path and options. */
public final class NodeProcess {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);

  private final Process process;

  /** Starts the node. It stops by itself if this process dies. */
  NodeProcess(List<String> nodeArguments, Path logFile) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("node", "--stop-on-end-of-input"));
    arguments.addAll(nodeArguments);
    process =
        createCommand(arguments)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .start();
  }

  /** Returns a {@code skyway} command with a node's JVM options. */
  static ProcessBuilder createCommand(List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + Path.of(System.getProperty("skyway.home"), "bin", "jvm", "node.options"));
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), SkywayCommand.class.getName()));
    command.addAll(arguments);
    return new ProcessBuilder(command);
  }

  public boolean isRunning() {
    return process.isAlive();
  }

  public long getProcessId() {
    return process.pid();
  }

  /** Sends SIGTERM, which starts a graceful shutdown. */
  public void requestStop() {
    process.destroy();
  }

  /** Sends SIGKILL and waits for the exit. */
  public void killProcess() {
    process.destroyForcibly().onExit().join();
  }

  /** Waits for the exit, and kills the process if that takes too long. */
  public void waitForExit() throws InterruptedException {
    if (!process.waitFor(STOP_TIMEOUT)) {
      killProcess();
    }
  }
}
