package com.nightjar.skyway.bench.features;

import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.Rfc3339;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanSize;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The cases for the commands. Each is checked by its exit code and its count of JSON lines.
 *
 * @param directory takes the input files
 * @param connectionOptions reach the cluster of {@code fixture}, as its operator
 */
public record CommandBenchmark(
    FeatureFixture fixture,
    CallTimer<CommandRunner> timer,
    Path directory,
    List<String> connectionOptions) {
  private static final int LARGE_COUNT = PlanSize.MAX_SMALL_PLAN_SIZE;

  /** Runs {@code skyway}. */
  @FunctionalInterface
  public interface CommandRunner {
    /** Returns the standard output, or throws unless the exit code is 0. */
    String runCommand(List<String> arguments) throws IOException, InterruptedException;
  }

  /** Returns a runner that starts a process of {@code launcher} for each command. */
  public static CommandRunner createProcessRunner(Path launcher) {
    return arguments -> {
      ProcessBuilder builder = new ProcessBuilder(launcher.toString());
      builder.command().addAll(arguments);
      Process process = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (process.waitFor() != 0) {
        throw new IOException(
            "%s exited with %d: %.300s".formatted(arguments, process.exitValue(), output));
      }
      return output;
    };
  }

  public void measureFeatures() throws IOException, InterruptedException {
    for (int pointCount : List.of(2, 1000)) {
      measureImport(
          "route, points: " + pointCount,
          fixture.createRoute(pointCount).coordinates().toString(),
          "--altitude-m=70",
          "--speed-mps=15");
    }
    measureImport(
        "zone, radius: 50 km",
        """
        {"type": "Feature", "properties": {"type": "PROHIBITED"},
         "geometry": {"type": "Point", "coordinates": [-116.5, 39.5], "extent": {"radius": 50000}}}
        """);
    for (int size : List.of(1, 1000)) {
      timer.measureCall(
          "submit",
          "plans: " + size,
          size,
          () ->
              createCall(
                  "submit",
                  "--concurrency=256",
                  writePlans(fixture.createFlights(size, fixture.takeWindow(1)))));
    }
    Path blocked = writePlans(List.of(fixture.createBlockedFlight(10, 5)));
    timer.measureCall(
        "alternatives", "cells: 10, slots: 5", 1, () -> createCall("alternatives", blocked));
    for (int size : List.of(1, LARGE_COUNT)) {
      measureReads(size);
      measureAreaChanges(size);
      measureClosureCalls(size);
    }
    for (int zoneCount : List.of(1, DailyCallBenchmark.LARGE_ZONE_COUNT)) {
      Path file = writeFile(fixture.formatZoneFile(zoneCount));
      timer.measureCall(
          "zones sync",
          "new zones: " + zoneCount,
          zoneCount,
          () ->
              createCall(
                  "zones",
                  "sync",
                  file,
                  "--operator=" + fixture.getOperator(),
                  "--source=" + fixture.takeSource()));
    }
    if (fixture.canQuarantine()) {
      timer.measureCall(
          "quarantine",
          "dismissal",
          1,
          () ->
              createCall(
                  "quarantine", "--dismiss", fixture.saveQuarantinedPlans(1).getFirst().id()));
    }
    timer.measureCall(
        "operator suspend", "-", 1, () -> createCall("operator", "suspend", UUID.randomUUID()));
    timer.measureCall(
        "operator quota",
        "-",
        1,
        () -> createCall("operator", "quota", UUID.randomUUID(), "--request-rate=10"));
    timer.measureCall("config show", "-", 1, () -> createCall("config", "show"));
  }

  private void measureImport(String input, String document, String... options)
      throws IOException, InterruptedException {
    List<String> arguments =
        new ArrayList<>(
            List.of("import", writeFile(document).toString(), "--operator=a", "--start=+1h"));
    arguments.addAll(List.of(options));
    timer.measureCall("import", input, 1, () -> runner -> countLines(runner, arguments));
  }

  private void measureReads(int size) throws IOException, InterruptedException {
    Window window = fixture.takeWindow(1);
    fixture.saveFlights(size, window);
    String times = writeWindowOptions(window);
    timer.measureCall("flights", "plans: " + size, size, () -> createCall("flights", times));
    timer.measureCall(
        "inquiry",
        "plans: " + size,
        size,
        () -> createCall("inquiry", writeCellsOption(size), times));
    PlanId id = fixture.saveStartedFlight(size);
    timer.measureCall("clearance", "cells: " + size, 1, () -> createCall("clearance", id));
  }

  private void measureAreaChanges(int cellCount) throws IOException, InterruptedException {
    String cells = writeCellsOption(cellCount);
    int flightCount = Math.min(cellCount, 1000);
    timer.measureCall(
        "close-area",
        "cells: %d, plans: %d".formatted(cellCount, flightCount),
        1,
        () -> {
          Window window = fixture.takeWindow(1);
          fixture.saveFlights(flightCount, window);
          return createCall("close-area", "--withdraw", cells, writeWindowOptions(window));
        });
    timer.measureCall(
        "cancel (reopen)",
        "cells: " + cellCount,
        1,
        () -> createCall("cancel", fixture.saveFreeze(cellCount, fixture.takeWindow(1)).id()));
    AtomicInteger capacity = new AtomicInteger(100);
    timer.measureCall(
        "config airspace",
        "cells: " + cellCount,
        1,
        () -> createCall("config", "airspace", cells, "--capacity=" + capacity.incrementAndGet()));
  }

  private void measureClosureCalls(int size) throws IOException, InterruptedException {
    Window window = fixture.takeWindow(1);
    fixture.saveFlights(size, window);
    PlanId id = fixture.saveFreeze(size, window).id();
    timer.measureCall(
        "flights --under", "plans: " + size, size, () -> createCall("flights", "--under=" + id));
    timer.measureCall(
        "permit",
        "cells: " + size,
        1,
        () -> createCall("permit", id, "--grant=" + UUID.randomUUID()));
  }

  private CallTimer.Call<CommandRunner> createCall(Object... command) {
    List<String> arguments = new ArrayList<>(Stream.of(command).map(Object::toString).toList());
    arguments.add("--json");
    arguments.addAll(connectionOptions);
    return runner -> countLines(runner, arguments);
  }

  private static int countLines(CommandRunner runner, List<String> arguments)
      throws IOException, InterruptedException {
    return (int) runner.runCommand(arguments).lines().count();
  }

  /** Returns an argument file, because 10,000 cells exceed Linux's limit for one argument. */
  private String writeCellsOption(int cellCount) throws IOException {
    return "@"
        + writeFile(
            fixture.getCells(cellCount).stream()
                .mapToObj(Cells::formatCell)
                .collect(Collectors.joining(",", "--cells=", "")));
  }

  private String writeWindowOptions(Window window) throws IOException {
    return "@"
        + writeFile(
            "--start=%s --end=%s"
                .formatted(
                    Rfc3339.formatTime(window.startNanos()),
                    Rfc3339.formatTime(window.endNanos())));
  }

  private Path writePlans(List<Plan> plans) throws IOException {
    return writeFile(ResponseJson.MAPPER.writeValueAsString(plans));
  }

  private Path writeFile(String content) throws IOException {
    return Files.writeString(Files.createTempFile(directory, "input", ""), content);
  }
}
