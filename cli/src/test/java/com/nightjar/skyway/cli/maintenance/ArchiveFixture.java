package com.nightjar.skyway.cli.maintenance;

import static com.nightjar.skyway.cli.maintenance.TestCluster.createCancellation;
import static com.nightjar.skyway.cli.maintenance.TestCluster.createFlight;
import static com.nightjar.skyway.cli.maintenance.TestCluster.runCommand;
import static com.nightjar.skyway.cli.maintenance.TestCluster.writeTopology;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A history of 100 days, and the commands that restore and archive it in a secure cluster. */
abstract class ArchiveFixture {
  final OldHistory history = new OldHistory();
  final DecidedPlan closure = history.addPlan(100, createClosure());
  final DecidedPlan flown = history.addPlan(99, createFlight("flown", 0, createWindow(98)));
  final DecidedPlan booking = history.addPlan(70, createFlight("booking", 0, createWindow(60)));

  /** Its flight ends an archive with an age of 50 days. */
  final DecidedPlan boundary = history.addPlan(69, createFlight("boundary", 0, createWindow(45)));

  final DecidedPlan excluded = history.addPlan(68, createFlight("excluded", 0, createWindow(60)));
  final DecidedPlan cancellation = history.addPlan(67, createCancellation(booking.getId()));
  @TempDir Path directory;
  Path archive;
  String token;

  @BeforeEach
  void writeHistory() throws IOException {
    archive = directory.resolve("archive");
    runCommand(
        0,
        "init",
        "--topology=" + writeTopology(directory.resolve("topology.json"), 1, 1),
        "--airspace=" + Files.writeString(directory.resolve("airspace.json"), "{}"),
        "--output=" + directory.resolve("cluster"));
    token = signToken(Scope.values());
    BackupFile.writeFile(directory.resolve("old"), history);
  }

  TestCluster restoreCluster(String name, String backupName, int regionCount, int shardCount)
      throws Exception {
    runCommand(
        0,
        "restore",
        "--backup=" + directory.resolve(backupName),
        "--cluster=" + directory.resolve("cluster"),
        "--topology=" + writeTopology(directory.resolve(name + ".json"), regionCount, shardCount),
        "--output=" + directory.resolve(name).resolve("cluster"),
        "--output-data-root=" + directory.resolve(name).resolve("data"));
    return new TestCluster(directory.resolve(name), token);
  }

  String runArchive(int expectedExitCode, int ageDays, Object... options) {
    return runOnSource(
        expectedExitCode,
        Stream.concat(
                Stream.of("archive", "--directory=" + archive, "--older-than-days=" + ageDays),
                Stream.of(options))
            .toArray());
  }

  String runInquiry(int expectedExitCode, int ageDays, Object... options) {
    Stream<String> arguments =
        Stream.of(
            "inquiry",
            "--cells=" + Long.toHexString(getCells(0).getCell(0)),
            "--start=" + Instant.ofEpochSecond(createWindow(ageDays).getStartSeconds()));
    return runOnSource(expectedExitCode, Stream.concat(arguments, Stream.of(options)).toArray());
  }

  String runOnSource(int expectedExitCode, Object... arguments) {
    return runCommand(
        expectedExitCode,
        Stream.concat(
                Stream.of(arguments),
                Stream.of("--cluster=" + directory.resolve("source/cluster"), "--token=" + token))
            .toArray());
  }

  String signToken(Scope... scopes) throws IOException {
    return signToken("acme", scopes);
  }

  String signToken(String operator, Scope... scopes) throws IOException {
    return new TokenSigner(new SecurityFiles(directory.resolve("cluster")).getTokenSigningKey())
        .signToken(operator, Set.of(scopes), Instant.now().plusSeconds(3600));
  }

  Plan createClosure() {
    Constraint cap =
        new Constraint.CapacityCap(
            Window.createOpenEnded(createWindow(100).startNanos()), getCells(1), 1, 0);
    return createFlight("closure", 1, createWindow(100))
        .withEffects(List.of(), List.of(cap), List.of());
  }

  CellSet getCells(int index) {
    return createFlight("any", index, createWindow(0)).reservations().getFirst().cells();
  }

  Window createWindow(int ageDays) {
    return history.createWindow(ageDays);
  }
}
