package com.nightjar.skyway.cli;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;

/** The outcome of a {@code skyway} command that ran in this process. */
public record CommandResult(int exitCode, String output, String errors) {
  /** Runs the command whose arguments are the string forms of {@code arguments}. */
  public static CommandResult runCommand(Object... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    int exitCode =
        SkywayCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
    return new CommandResult(exitCode, output.toString(), errors.toString());
  }
}
