package com.nightjar.skyway.cli.user;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.ResponseJson;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints answers as text or as JSON. Add it as a picocli mixin. */
public final class Output {
  /** The exit code when a plan is excluded, quarantined or already replaced. */
  static final int EXIT_NOT_ADMITTED = 3;

  /** The exit code when a plan is pending or may have been saved. */
  public static final int EXIT_UNDECIDED = 4;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(names = "--json", description = "Print JSON, one object a line.")
  private boolean isJson;

  boolean isJson() {
    return isJson;
  }

  /** Prints {@code answer} with --json, and the lines otherwise. */
  void printResponse(Object answer, List<String> lines) {
    PrintWriter writer = command.commandLine().getOut();
    if (isJson) {
      writer.println(formatJson(answer));
    } else {
      lines.forEach(line -> writer.println(escapeControls(line)));
    }
    if (writer.checkError()) {
      throw new IllegalStateException("cannot write to standard output");
    }
  }

  void printWarning(String warning) {
    printWarning(command, warning);
  }

  static void printWarning(CommandSpec command, String warning) {
    command
        .commandLine()
        .getErr()
        .printf(
            "%s: %s%n",
            command.commandLine().getCommandSpec().qualifiedName(), escapeControls(warning));
  }

  /** Escapes all but ASCII, so that the JSON is valid whatever the terminal's encoding is. */
  static String formatJson(Object answer) {
    try {
      return ResponseJson.MAPPER
          .writer()
          .with(JsonWriteFeature.ESCAPE_NON_ASCII)
          .writeValueAsString(answer);
    } catch (JsonProcessingException error) {
      throw new UncheckedIOException(error);
    }
  }

  static int getExitCode(PlanStatus status) {
    return switch (status) {
      case ADMITTED -> CommandLine.ExitCode.OK;
      case EXCLUDED, QUARANTINED -> EXIT_NOT_ADMITTED;
      case PENDING -> EXIT_UNDECIDED;
    };
  }

  /** Returns the rows with each column padded to its widest value. */
  static List<String> formatTable(List<List<String>> rows) {
    int[] widths =
        IntStream.range(0, rows.getFirst().size())
            .map(column -> rows.stream().mapToInt(row -> row.get(column).length()).max().orElse(0))
            .toArray();
    return rows.stream()
        .map(row ->
            IntStream.range(0, widths.length)
                .mapToObj(column ->
                    row.get(column) + " ".repeat(widths[column] - row.get(column).length()))
                .collect(Collectors.joining("  "))
                .stripTrailing())
        .toList();
  }

  /** Another user's label must not move the cursor or forge a line. */
  private static String escapeControls(String text) {
    return text.codePoints()
        .mapToObj(point ->
            Character.isISOControl(point) ? "\\u%04x".formatted(point) : Character.toString(point))
        .collect(Collectors.joining());
  }
}
