package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.cli.UsageException;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AmendRequest;
import com.nightjar.skyway.model.Amendment;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Changes one flight, airborne or not, and keeps its units and noise. */
@Command(
    name = "amend",
    description = "Shifts a flight, releases its remainder, or gives it another route.")
public final class AmendCommand implements Callable<Integer> {
  /** The options of which exactly one is given. */
  static final class Change {
    @Option(
        names = "--shift-s",
        paramLabel = "SECONDS",
        description = "Fly the same route this much later, or earlier if negative.")
    private @Nullable Integer shiftSeconds;

    @Option(
        names = "--release-after",
        paramLabel = "TIME",
        converter = TimeArgument.Converter.class,
        description = "Free the airspace from this time on: " + TimeConverter.FORMATS + ".")
    private @Nullable TimeArgument releaseTime;

    @Option(
        names = "--route",
        paramLabel = "FILE",
        description =
            "Reserve what this one plan from 'skyway import' reserves; - for standard input.")
    private @Nullable Path routeFile;
  }

  @ArgGroup(multiplicity = "1")
  private Change change = new Change();

  @Option(
      names = "--starts-in-air",
      description = "With --route: keep the present route until the new one begins.")
  private boolean startsInAir;

  @Option(
      names = "--exit-at",
      paramLabel = "LAT,LNG",
      description = "With --route: the drone's position in the freeze that it leaves now.")
  private @Nullable String exitPoint;

  @Option(
      names = "--exit-altitude-m",
      paramLabel = "M",
      description = "With --exit-at: its height above ground.")
  private @Nullable Double exitAltitudeMeters;

  @Option(
      names = "--new-reference",
      paramLabel = "TEXT",
      description = "The label of the amendment. Default: the flight's.")
  private @Nullable String newReference;

  @Mixin private PlanSelector selector;
  @Mixin private ConnectionOptions connection;
  @Mixin private Output output;

  private @Nullable Plan routePlan;

  @Override
  public Integer call() throws IOException {
    if ((exitPoint == null) != (exitAltitudeMeters == null)
        || (exitPoint != null && change.routeFile == null)) {
      throw new UsageException("an exit needs --exit-at, --exit-altitude-m and --route together");
    }
    if (startsInAir && change.routeFile == null) {
      throw new UsageException("--starts-in-air needs --route");
    }
    try (SkywayClient client = connection.openClient()) {
      if (change.routeFile != null) {
        routePlan = PlanFileReader.readOnePlan(change.routeFile, client.getAirspace());
      }
      UndecidedRunFile runFile =
          new UndecidedRunFile(connection.getSessionFile(), formatOptions(client));

      Instant now = client.readServiceTime();
      if (runFile.findRun(now) instanceof UndecidedRunFile.Run run) {
        output.printWarning("completing the run at " + run.time());
        return resendRequest(client, runFile, run);
      }
      List<PlanAnswer> plans = selector.readPlans(client, connection);
      if (findRepeatableTarget(plans) instanceof PlanAnswer target
          && findSavedRequest(client, target, plans.size() == 1 ? null : now)
              instanceof AmendRequest saved) {
        return submitRequest(client, target, saved);
      }
      return sendNewRequest(
          client, runFile, PlanSelector.selectActiveFlight(plans), client.readServiceTime());
    }
  }

  private int sendNewRequest(
      SkywayClient client, UndecidedRunFile runFile, PlanAnswer flight, Instant now)
      throws IOException {
    AmendRequest request = createRequest(flight, now, now, client.getAirspace());
    try {
      runFile.writeRun(new UndecidedRunFile.Run(flight.id(), now));
    } catch (IOException error) {
      output.printWarning(
          "this run is not recorded (%s), so repeat it only with the id %s"
              .formatted(error, flight.id()));
    }
    try {
      return finishRun(runFile, submitRequest(client, flight, request));
    } catch (RequestException error) {
      runFile.deleteRun();
      throw error;
    }
  }

  private int resendRequest(SkywayClient client, UndecidedRunFile runFile, UndecidedRunFile.Run run)
      throws IOException {
    try {
      PlanAnswer flight = client.readPlan(run.flightId());
      return finishRun(
          runFile,
          submitRequest(
              client, flight, createRequest(flight, run.time(), run.time(), client.getAirspace())));
    } catch (RequestException error) {
      switch (error.getCode()) {
        // These refuse this attempt only. The earlier one may be saved.
        case UNAVAILABLE, OVERLOADED, UNAUTHENTICATED, FORBIDDEN -> {
          output.printWarning(String.valueOf(error.getMessage()));
          return Output.EXIT_UNDECIDED;
        }
        default -> {
          runFile.deleteRun();
          throw error;
        }
      }
    }
  }

  private static int finishRun(UndecidedRunFile runFile, int exitCode) throws IOException {
    if (exitCode != Output.EXIT_UNDECIDED) {
      runFile.deleteRun();
    }
    return exitCode;
  }

  private int submitRequest(SkywayClient client, PlanAnswer flight, AmendRequest request) {
    return ChangeSubmitter.submitChange(
        client,
        createPlan(client, flight, request),
        () -> client.amendPlan(flight.id(), request),
        output);
  }

  private String formatOptions(SkywayClient client) {
    return Arrays.asList(
            selector.formatArguments(connection),
            change.shiftSeconds,
            change.releaseTime == null ? null : change.releaseTime.resolveTime(Instant.EPOCH),
            routePlan == null ? null : client.computePlanId(routePlan),
            exitPoint,
            exitAltitudeMeters,
            newReference)
        .toString();
  }

  /**
   * Returns the flight whose replacement may be the requested change. By reference, a second shift
   * or exit is a further change.
   */
  private @Nullable PlanAnswer findRepeatableTarget(List<PlanAnswer> plans) {
    if (plans.size() > 1 && (change.shiftSeconds != null || exitPoint != null)) {
      return null;
    }
    return plans.reversed().stream()
        .filter(plan -> plan.replacedBy() != null)
        .findFirst()
        .filter(target ->
            plans.stream()
                .filter(PlanSelector::isActiveFlight)
                .allMatch(active -> active.id().equals(target.replacedBy())))
        .orElse(null);
  }

  /**
   * Returns the request of the replacement of {@code flight}, if that is the requested change.
   *
   * @param baseTime the time to which the options are relative, or null for that of the request
   */
  private @Nullable AmendRequest findSavedRequest(
      SkywayClient client, PlanAnswer flight, @Nullable Instant baseTime) {
    PlanId replacedBy = Objects.requireNonNull(flight.replacedBy());
    try {
      if (!(client.readPlan(replacedBy).plan() instanceof Plan saved
          && saved.options().amendment() instanceof Amendment amendment)) {
        return null;
      }
      Instant asOf = Instant.EPOCH.plusNanos(amendment.asOfNanos());
      AmendRequest request =
          createRequest(
              flight, asOf, Objects.requireNonNullElse(baseTime, asOf), client.getAirspace());
      return PlanCodec.matchesId(
              createPlan(client, flight, request), replacedBy, client.getAirspace())
          ? request
          : null;
    } catch (RequestException error) {
      return switch (error.getCode()) {
        // The replacement is another operator's, or the change was invalid at its time.
        case FORBIDDEN, NOT_FOUND, INVALID_REQUEST -> null;
        default -> throw error;
      };
    }
  }

  private static Plan createPlan(SkywayClient client, PlanAnswer flight, AmendRequest request) {
    Plan plan =
        Amendments.applyRequest(
            request,
            flight.id(),
            Objects.requireNonNull(flight.plan()),
            Objects.requireNonNull(flight.filedAt()),
            client.getAirspace());
    PlanValidator.validatePlan(plan, client.getAirspace());
    return plan;
  }

  private AmendRequest createRequest(
      PlanAnswer flight, Instant asOf, Instant baseTime, Airspace airspace) {
    AmendRequest.Change requested;
    if (change.shiftSeconds != null) {
      requested = new AmendRequest.Shift(change.shiftSeconds);
    } else if (change.releaseTime != null) {
      requested = new AmendRequest.Release(change.releaseTime.resolveTime(baseTime));
    } else {
      requested =
          new AmendRequest.Diversion(Objects.requireNonNull(routePlan).reservations(), startsInAir);
    }
    return new AmendRequest(
        asOf,
        requested,
        createExit(Objects.requireNonNull(flight.plan()), asOf, airspace),
        newReference);
  }

  /** A flight that is already on an exit keeps it, and states the position as its current one. */
  private @Nullable FreezeExit createExit(Plan flight, Instant time, Airspace airspace) {
    if (exitPoint == null || exitAltitudeMeters == null) {
      return null;
    }
    double[] degrees = AreaOptions.parsePoint("--exit-at", exitPoint);
    FreezeExit exit =
        new FreezeExit(
            Cells.H3.latLngToCell(degrees[0], degrees[1], airspace.getCellResolution()),
            (int) Math.floor(exitAltitudeMeters / airspace.getConfig().layerHeightMeters()),
            Instant.EPOCH.until(time).toNanos());
    return flight.options().exit() instanceof FreezeExit earlier
            && exit.timeNanos() < earlier.getExpiryNanos(airspace)
        ? earlier.withCurrent(exit.getOrigin())
        : exit;
  }
}
