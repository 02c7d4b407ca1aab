package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.api.ZoneSync;
import com.nightjar.skyway.api.ZoneSyncAnswer;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.importer.ZoneImporter;
import com.nightjar.skyway.model.PublishedZone;
import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Imports zone files, and applies their differences from the active closures. */
@Command(
    name = "sync",
    description = "Adds, replaces and cancels closures, until those of a source equal its zones.",
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:the closures equal the zones",
      "1:failed, or a file or zone is invalid or a later sync has changed one, and nothing was reopened",
      "4:a plan is pending or unknown; repeat the command"
    })
final class ZoneSyncCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "All zones of the source, in formats of 'skyway import'; - is standard input.")
  private List<Path> files = List.of();

  @Option(
      names = "--operator",
      paramLabel = "NAME",
      required = true,
      description = "The operator of the closures.")
  private String operator = "";

  @Option(
      names = "--source",
      paramLabel = "NAME",
      required = true,
      description = "The name of the data set. Closures of other sources are not touched.")
  private String source = "";

  @Option(names = "--dry-run", description = "List the changes, and save nothing.")
  private boolean isDryRun;

  @Option(
      names = "--max-cancellations",
      paramLabel = "N",
      description =
          "Files that lack more zones count as truncated. Default: 10, or a quarter of their own zones if that is more. Files without any zone need this option.")
  private @Nullable Integer maxCancellationCount;

  @Mixin private ZoneFileOptions zoneOptions;
  @Mixin private ConnectionOptions connection;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    try (SkywayClient client = connection.openClient()) {
      Instant asOf = client.readServiceTime();
      ZoneImporter importer =
          new ZoneImporter(client.getAirspace(), zoneOptions.createOptions(), asOf);
      ZoneSync sync = client.prepareZoneSync(operator, source, importZones(importer), asOf);
      ZoneSync.Defect defect = sync.findDefect(importer.listErrorLabels(), maxCancellationCount);
      sync.listWarnings(defect).forEach(output::printWarning);
      if (isDryRun) {
        sync.listChanges().forEach(change -> printChange(change, null));
      } else if (defect == null) {
        sync.applyChanges(this::printChange);
      } else {
        sync.closeZones(defect, this::printChange);
      }
      output.printWarning(
          "%d zone(s), %d difference(s)".formatted(sync.getZoneCount(), sync.listChanges().size()));
      if (defect != null) {
        throw RequestException.createInvalid("nothing is reopened, because %s", defect.message());
      }
      return CommandLine.ExitCode.OK;
    }
  }

  private List<PublishedZone> importZones(ZoneImporter importer) {
    for (Path file : files) {
      importer.readFile(file.toString(), () -> InputFiles.openFile(file));
    }
    try {
      return importer.createZones(operator, /* allowsNoZones= */ maxCancellationCount != null);
    } finally {
      importer.listWarnings().forEach(output::printWarning);
    }
  }

  private void printChange(ZoneSync.Change change, @Nullable SubmitAnswer answer) {
    String reference = change.plan().reference();
    output.printResponse(
        ZoneSyncAnswer.Entry.of(change, answer),
        List.of(
            "%-8s %s  %s"
                .formatted(
                    change.action().name().toLowerCase(Locale.ROOT),
                    answer == null ? "(dry run)" : answer.id(),
                    reference)));
  }
}
