package com.nightjar.skyway.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.nightjar.skyway.api.ResponseJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;

/** The outcome of a {@code skyway} command that ran in this process. */
public record CommandResult(int exitCode, String output, String errors) {
  /** Runs the command whose arguments are the string forms of {@code arguments}. */
  public static CommandResult runCommand(Object... arguments) {
    return executeCommandLine(SkywayCommand.createCommandLine(), arguments);
  }

  /** Like {@link #runCommand}, with the subcommands of {@code commandLine}. */
  public static CommandResult executeCommandLine(CommandLine commandLine, Object... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    int exitCode =
        commandLine
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
    return new CommandResult(exitCode, output.toString(), errors.toString());
  }

  /** Parses the output of {@code --json}. */
  public List<JsonNode> parseLines() throws IOException {
    try (MappingIterator<JsonNode> lines =
        ResponseJson.MAPPER.readerFor(JsonNode.class).readValues(output)) {
      return lines.readAll();
    }
  }
}
