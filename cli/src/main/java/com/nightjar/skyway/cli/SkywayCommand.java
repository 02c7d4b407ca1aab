package com.nightjar.skyway.cli;

import com.nightjar.skyway.cli.dev.DevCommand;
import com.nightjar.skyway.cli.layout.LayoutCommand;
import com.nightjar.skyway.cli.maintenance.ArchiveCommand;
import com.nightjar.skyway.cli.maintenance.BackupCommand;
import com.nightjar.skyway.cli.maintenance.MergePartsCommand;
import com.nightjar.skyway.cli.maintenance.ReconfigureCommand;
import com.nightjar.skyway.cli.maintenance.ReshardCommand;
import com.nightjar.skyway.cli.maintenance.RestoreCommand;
import com.nightjar.skyway.cli.maintenance.SalvageCommand;
import com.nightjar.skyway.cli.user.AlternativesCommand;
import com.nightjar.skyway.cli.user.AmendCommand;
import com.nightjar.skyway.cli.user.CancelCommand;
import com.nightjar.skyway.cli.user.CertificatesCommand;
import com.nightjar.skyway.cli.user.CheckCertificateCommand;
import com.nightjar.skyway.cli.user.ClearanceCommand;
import com.nightjar.skyway.cli.user.CloseAreaCommand;
import com.nightjar.skyway.cli.user.ClusterCommand;
import com.nightjar.skyway.cli.user.ConfigCommand;
import com.nightjar.skyway.cli.user.DeclareCommand;
import com.nightjar.skyway.cli.user.ExplainCommand;
import com.nightjar.skyway.cli.user.FlightsCommand;
import com.nightjar.skyway.cli.user.ImportCommand;
import com.nightjar.skyway.cli.user.InquiryCommand;
import com.nightjar.skyway.cli.user.OccupancyCommand;
import com.nightjar.skyway.cli.user.OperatorCommand;
import com.nightjar.skyway.cli.user.OrderCommand;
import com.nightjar.skyway.cli.user.Output;
import com.nightjar.skyway.cli.user.PermitCommand;
import com.nightjar.skyway.cli.user.QuarantineCommand;
import com.nightjar.skyway.cli.user.StatusCommand;
import com.nightjar.skyway.cli.user.SubmitCommand;
import com.nightjar.skyway.cli.user.WatchCommand;
import com.nightjar.skyway.cli.user.ZonesCommand;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The entry point. A failed subcommand prints one line and exits with a non-zero code. */
@Command(
    name = "skyway",
    description = "Approves drone flight plans on a cluster of regional replicas.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = SkywayCommand.VersionProvider.class)
public final class SkywayCommand {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          ImportCommand.class,
          SubmitCommand.class,
          StatusCommand.class,
          CancelCommand.class,
          AmendCommand.class,
          DeclareCommand.class,
          ClearanceCommand.class,
          AlternativesCommand.class,
          FlightsCommand.class,
          OccupancyCommand.class,
          WatchCommand.class,
          ExplainCommand.class,
          OrderCommand.class,
          CertificatesCommand.class,
          CheckCertificateCommand.class,
          CloseAreaCommand.class,
          ZonesCommand.class,
          PermitCommand.class,
          InquiryCommand.class,
          QuarantineCommand.class,
          ClusterCommand.class,
          ArchiveCommand.class,
          ConfigCommand.class,
          OperatorCommand.class,
          LayoutCommand.class,
          BackupCommand.class,
          SalvageCommand.class,
          RestoreCommand.class,
          ReshardCommand.class,
          ReconfigureCommand.class,
          MergePartsCommand.class,
          TokenCommand.class,
          HelpCommand.class,
          DevCommand.class,
          InitCommand.class,
          NodeCommand.class,
          TrainCommand.class);

  private SkywayCommand() {}

  public static void main(String[] arguments) {
    // Numbers and letter case in stored, sent and printed text are the same on every machine.
    Locale.setDefault(Locale.ROOT);

    System.exit(runCommand(arguments));
  }

  private static int runCommand(String[] arguments) {
    for (String argument : arguments) {
      // The JVM decodes each byte that the locale's encoding lacks as this replacement character.
      if (argument.indexOf(0xfffd) >= 0) {
        System.err.printf(
            "skyway: the argument \"%s\" is not valid in the locale's encoding, %s; set LC_ALL=C.UTF-8%n",
            argument, System.getProperty("native.encoding"));
        return CommandLine.ExitCode.USAGE;
      }
    }
    try {
      return createParser(selectSubcommands(arguments))
          .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
          .execute(arguments);
    } catch (UnsatisfiedLinkError error) {
      System.err.printf(
          "skyway: cannot load a native library: %s; if %s is mounted noexec, set JAVA_OPTS=-Djava.io.tmpdir=DIRECTORY%n",
          error.getMessage(), System.getProperty("java.io.tmpdir"));
      return CommandLine.ExitCode.SOFTWARE;
    }
  }

  /** Returns the parser with every subcommand and the error handlers. */
  public static CommandLine createCommandLine(Class<?>... additionalSubcommands) {
    return createParser(
        Stream.concat(SUBCOMMANDS.stream(), Stream.of(additionalSubcommands)).toList());
  }

  /** Returns the subcommand that {@code arguments} name, or else all. Each takes time to load. */
  private static List<Class<?>> selectSubcommands(String[] arguments) {
    List<Class<?>> named =
        SUBCOMMANDS.stream()
            .filter(type ->
                arguments.length > 0
                    && type.getAnnotation(Command.class).name().equals(arguments[0]))
            .limit(1)
            .toList();
    return named.isEmpty() || named.contains(HelpCommand.class) ? SUBCOMMANDS : named;
  }

  private static CommandLine createParser(List<Class<?>> subcommands) {
    CommandLine commandLine = new CommandLine(new SkywayCommand());
    subcommands.forEach(commandLine::addSubcommand);
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(SkywayCommand::reportUsageError)
        .setExecutionExceptionHandler(SkywayCommand::reportFailure);
  }

  private static int reportUsageError(ParameterException error, String[] arguments) {
    CommandLine command = error.getCommandLine();
    String name = command.getCommandSpec().qualifiedName();
    command.getErr().printf("%s: %s (see '%s --help')%n", name, error.getMessage(), name);
    return CommandLine.ExitCode.USAGE;
  }

  private static int reportFailure(Exception error, CommandLine command, ParseResult parseResult) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    if (cause instanceof UsageException) {
      return reportUsageError(new ParameterException(command, describeError(cause)), new String[0]);
    }
    String name = command.getCommandSpec().qualifiedName();
    command.getErr().printf("%s: %s%n", name, describeError(error));
    if (System.getenv("SKYWAY_DEBUG") != null) {
      error.printStackTrace(command.getErr());
    }
    return cause instanceof RequestException request
            && request.getCode() == ErrorCode.OUTCOME_UNKNOWN
        ? Output.EXIT_UNDECIDED
        : CommandLine.ExitCode.SOFTWARE;
  }

  private static String describeError(Throwable error) {
    return switch (error) {
      case CompletionException wrapper when wrapper.getCause() instanceof Throwable cause ->
          describeError(cause);
      case NoSuchFileException missing -> "no such file or directory: " + missing.getFile();
      case AccessDeniedException denied -> "permission denied: " + denied.getFile();
      case UncheckedIOException wrapper when wrapper.getCause() instanceof NoSuchFileException ->
          describeError(wrapper.getCause());
      default -> Objects.requireNonNullElse(error.getMessage(), error.toString());
    };
  }

  /** Reads the version from the manifest of the JAR. */
  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = SkywayCommand.class.getPackage().getImplementationVersion();
      return new String[] {"skyway " + Objects.requireNonNullElse(version, "(unpackaged)")};
    }
  }
}
