package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Records the windows of a command's freezes whose outcome is unknown, since their requests may
 * still arrive. A file error is only a warning, so that it never fails a closure.
 */
final class UndecidedFreezeFile {
  private static final Pattern WINDOW_PATTERN = Pattern.compile("\\[(\\d+),(\\d+)]");

  private final Path path;
  private final Output output;

  /** {@code options} has the same text for the repetitions of one command. */
  UndecidedFreezeFile(Path sessionFile, List<Object> options, Output output) {
    path = UndecidedRunFile.createPath(sessionFile, "freeze", options.toString());
    this.output = output;
  }

  /** Precedes the request, because a killed command can record nothing. */
  void addWindow(Window window) {
    try {
      Files.createDirectories(Objects.requireNonNull(path.getParent()));
      Files.writeString(
          path, formatLine(window), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException error) {
      output.printWarning(
          "this run is not recorded (%s), so a repetition may miss its freezes".formatted(error));
    }
  }

  /** Undoes one call of {@link #addWindow}. */
  void removeWindow(Window window) {
    try {
      if (Files.exists(path)) {
        String text = Files.readString(path).replaceFirst(Pattern.quote(formatLine(window)), "");
        if (text.isEmpty()) {
          Files.deleteIfExists(path);
        } else {
          Files.writeString(path, text);
        }
      }
    } catch (IOException error) {
      output.printWarning("this run stays recorded as undecided: " + error);
    }
  }

  private static String formatLine(Window window) {
    return "[" + window.startNanos() + "," + window.endNanos() + "]\n";
  }

  /**
   * Passes each window up to {@code ownWindow} to {@code visitor}, and removes it unless that
   * fails. A later window belongs to a concurrent run, whose freeze this run cannot cancel.
   */
  void drainWindows(Window ownWindow, Consumer<Window> visitor) {
    try {
      if (Files.exists(path)) {
        WINDOW_PATTERN
            .matcher(Files.readString(path))
            .results()
            .map(
                match -> new Window(Long.parseLong(match.group(1)), Long.parseLong(match.group(2))))
            .filter(window ->
                window.startNanos() <= ownWindow.startNanos()
                    && window.endNanos() <= ownWindow.endNanos())
            .forEach(visitor.andThen(this::removeWindow));
      }
    } catch (IOException error) {
      output.printWarning("the freezes of earlier runs may become active: " + error);
    }
  }
}
