package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.cli.UsageException;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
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
    try (SkywayClient client = connection.openClient()) {
      if (change.routeFile != null) {
        routePlan = PlanFileReader.readOnePlan(change.routeFile, client.getAirspace());
      }
      UndecidedRunFile runFile =
          new UndecidedRunFile(connection.getSessionFile(), formatOptions(client));
      int exitCode = amendFlight(client, runFile);
      if (exitCode != Output.EXIT_UNDECIDED) {
        runFile.deleteRun();
      }
      return exitCode;
    }
  }

  private int amendFlight(SkywayClient client, UndecidedRunFile runFile) throws IOException {
    List<PlanAnswer> plans = selector.readPlans(client, connection);
    Instant now = client.readServiceTime();
    if (runFile.findRun(now) instanceof UndecidedRunFile.Run run
        && plans.stream().anyMatch(plan -> plan.id().equals(run.flightId()))
        && run.partIds().stream()
            .anyMatch(id -> findSavedAmendment(client, client.readPlan(id), run.time()) != null)) {
      PlanAnswer flight = client.readPlan(run.flightId());
      Plan saved = findSavedAmendment(client, flight, run.time());
      if (saved != null || flight.replacedBy() == null) {
        output.printWarning("completing the run at " + run.time());
        return submitRun(client, runFile, run, listSteps(client, flight, saved, run.time(), now));
      }
    }
    if (findRepeatableTarget(plans) instanceof PlanAnswer target
        && findSavedAmendment(client, target, now) instanceof Plan saved) {
      return amendParts(client, runFile, target, saved, now);
    }
    return amendParts(client, runFile, PlanSelector.selectActiveFlight(plans), null, now);
  }

  private int amendParts(
      SkywayClient client,
      UndecidedRunFile runFile,
      PlanAnswer flight,
      @Nullable Plan saved,
      Instant now) {
    List<PartAmendments.Step> steps = listSteps(client, flight, saved, now, now);
    List<PlanId> partIds = steps.stream().map(step -> step.part().id()).toList();
    return submitRun(client, runFile, new UndecidedRunFile.Run(flight.id(), now, partIds), steps);
  }

  /**
   * @param saved the amendment of {@code flight} by an earlier run, which may have been interrupted
   * @param runTime the time to which the options are relative
   */
  private List<PartAmendments.Step> listSteps(
      SkywayClient client, PlanAnswer flight, @Nullable Plan saved, Instant runTime, Instant now) {
    Plan plan = Objects.requireNonNull(flight.plan());
    if (saved != null
        && (routePlan != null
            || (!saved.reservations().isEmpty()
                && !Objects.equals(flight.current(), flight.replacedBy())))) {
      return List.of(
          new PartAmendments.Step(
              flight, resolveRecordedShift(client, flight, saved, now), 0, true));
    }
    if (change.shiftSeconds != null) {
      Duration shift = Duration.ofSeconds(change.shiftSeconds);
      return saved == null
          ? prepareChange(client, flight.id(), plan, now, now)
              .listShiftSteps(shift, /* isNamedShifted= */ false)
          : prepareChange(client, Objects.requireNonNull(flight.replacedBy()), saved, now, now)
              .listRepeatedShiftSteps(shift);
    }
    if (change.releaseTime != null) {
      Instant end = change.releaseTime.resolveTime(runTime);
      return prepareChange(client, flight.id(), plan, end, now)
          .listReleaseSteps(flight, end, saved);
    }
    Plan amendment = createAmendment(flight, client, runTime);
    if (!PartAmendments.holdsAirspace(plan, now)) {
      long totalNanos = prepareChange(client, flight.id(), plan, now, now).readFlightShiftNanos();
      if (totalNanos != 0 || plan.options().annotations().totalShiftNanos() != null) {
        amendment = Amendments.annotateTotalShift(amendment, totalNanos);
      }
    } else if (movesFutureWindow(plan, amendment, now)) {
      amendment = annotateMovedPart(client, flight.id(), plan, amendment);
    }
    return List.of(new PartAmendments.Step(flight, amendment, 0, false));
  }

  /** Without its total, a moved part looks like the start of another client's shift. */
  private static Plan annotateMovedPart(SkywayClient client, PlanId id, Plan plan, Plan amendment) {
    try {
      Map<PlanId, Plan> versions = new SavedFlights(client).readVersions(id, plan);
      return versions.values().stream().anyMatch(SavedFlights::hasLinks)
          ? Amendments.annotateTotalShift(
              amendment, new PartReader.Part(id, versions, 0).getTotalShiftNanos(id))
          : amendment;
    } catch (RequestException error) {
      // A flight that was rerouted out of a failed shard must not depend on it.
      if (error.getCode() != ErrorCode.UNAVAILABLE) {
        throw error;
      }
      return amendment;
    }
  }

  private static boolean movesFutureWindow(Plan plan, Plan amendment, Instant now) {
    return !Amendments.hasStarted(plan, now)
        && !Amendments.hasStarted(amendment, now)
        && plan.findFlightWindow() instanceof Window window
        && amendment.findFlightWindow() instanceof Window newWindow
        && !window.equals(newWindow)
        && newWindow.startNanos() - window.startNanos() == newWindow.endNanos() - window.endNanos();
  }

  /**
   * Reads the parts of the flight of {@code plan}, for a change of its route from {@code start}.
   */
  private FlightChange prepareChange(
      SkywayClient client, PlanId id, Plan plan, Instant start, Instant now) {
    SavedFlights flights = new SavedFlights(client);
    Map<PlanId, Plan> versions = flights.readVersions(id, plan);
    // A release is permanent, so it changes no plan that may be another flight with the reference.
    boolean includesUnlinkedParts = change.releaseTime == null;
    List<PartReader.Part> parts =
        new PartReader(client, flights, includesUnlinkedParts, Instant.EPOCH.until(start).toNanos())
            .readParts(versions);
    if (!includesUnlinkedParts
        && parts.size() == 1
        && versions.values().stream().noneMatch(SavedFlights::hasLinks)
        && flights.mayBeSplit(versions)) {
      output.printWarning(
          "this plan has no flight_parts, so only it is changed; if its flight is split, amend the other parts by id");
    }
    return new FlightChange(client, parts, now, newReference);
  }

  /**
   * Returns the amendment that only adds its total to another client's shift, or else {@code
   * saved}.
   */
  private Plan resolveRecordedShift(
      SkywayClient client, PlanAnswer flight, Plan saved, Instant now) {
    Window remainder = Window.createOpenEnded(Instant.EPOCH.until(now).toNanos());
    return change.shiftSeconds != null
            && saved.options().annotations().totalShiftNanos() == null
            && flight.current() instanceof PlanId currentId
            && SavedFlights.findOwnFlight(currentId, saved.operator(), client::readPlan)
                instanceof PlanAnswer answer
            && answer.plan() instanceof Plan current
            && hashRemainder(
                    current.withEffects(
                        current.reservations(), current.constraints(), saved.replaces()),
                    remainder,
                    client.getAirspace())
                .equals(hashRemainder(saved, remainder, client.getAirspace()))
        ? current
        : saved;
  }

  private int submitRun(
      SkywayClient client,
      UndecidedRunFile runFile,
      UndecidedRunFile.Run run,
      List<PartAmendments.Step> steps) {
    int exitCode = new PartAmendments(client, output, steps).submitAmendments(run.flightId());
    if (exitCode == Output.EXIT_UNDECIDED) {
      try {
        runFile.writeRun(run);
      } catch (IOException error) {
        output.printWarning(
            "this run is not recorded (%s), so check %s before you repeat it"
                .formatted(error, run.partIds()));
      }
    }
    return exitCode;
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

  /** Returns the replacement of {@code flight} if it is the change as requested at {@code time}. */
  private @Nullable Plan findSavedAmendment(SkywayClient client, PlanAnswer flight, Instant time) {
    if (flight.replacedBy() == null
        || Objects.requireNonNull(flight.plan()).reservations().isEmpty()) {
      return null;
    }
    Plan saved;
    try {
      saved = client.readPlan(flight.replacedBy()).plan();
    } catch (RequestException error) {
      // Another operator's replacement is private.
      if (error.getCode() == ErrorCode.FORBIDDEN || error.getCode() == ErrorCode.NOT_FOUND) {
        return null;
      }
      throw error;
    }
    return saved != null && isRequestedChange(client, flight, saved, time) ? saved : null;
  }

  private boolean isRequestedChange(
      SkywayClient client, PlanAnswer flight, Plan saved, Instant time) {
    Plan plan = Objects.requireNonNull(flight.plan());
    if (change.shiftSeconds != null
        && (!saved.replaces().equals(List.of(flight.id()))
            || saved.reservations().isEmpty()
            || !saved.operator().equals(plan.operator())
            || !saved
                .reference()
                .equals(Objects.requireNonNullElse(newReference, plan.reference())))) {
      return false;
    }
    if (change.shiftSeconds instanceof Integer shiftSeconds
        && (shiftSeconds != 0 || Amendments.isPlaceholder(saved))
        && saved.options().annotations().totalShiftNanos() instanceof Long totalNanos) {
      return totalNanos - Duration.ofSeconds(shiftSeconds).toNanos()
          == prepareChange(client, flight.id(), plan, time, time)
              .readFlightShiftNanos(flight.replacedBy());
    }
    Window remainder =
        Window.createOpenEnded(Instant.EPOCH.until(client.readServiceTime()).toNanos());
    return hashRemainder(saved, remainder, client.getAirspace())
        .equals(
            hashRemainder(createAmendment(flight, client, time), remainder, client.getAirspace()));
  }

  /** Omits what depends on the time of the run: the past, and the time of an exit. */
  private static PlanId hashRemainder(Plan plan, Window remainder, Airspace airspace) {
    FreezeExit exit = plan.options().exit();
    return PlanCodec.encodePlan(
            plan.withEffects(
                    Amendments.isPlaceholder(plan)
                        ? List.of()
                        : Amendments.clipReservations(plan.reservations(), remainder),
                    Amendments.clipConstraints(plan.constraints(), remainder.startNanos()),
                    plan.replaces())
                .withOptions(
                    new Plan.Options(
                        RuleVersion.CURRENT,
                        exit == null ? null : new FreezeExit(exit.cell(), exit.layer(), 0),
                        null,
                        false)),
            airspace)
        .id();
  }

  private Plan createAmendment(PlanAnswer answer, SkywayClient client, Instant now) {
    Airspace airspace = client.getAirspace();
    Plan flight = Objects.requireNonNull(answer.plan());
    String reference = Objects.requireNonNullElse(newReference, flight.reference());
    Amendments amendments = client.prepareAmendments(answer, now);
    if (change.shiftSeconds != null) {
      return amendments.shiftPart(reference, Duration.ofSeconds(change.shiftSeconds).toNanos(), 0);
    }
    if (change.releaseTime != null) {
      return amendments.releaseRemainder(reference, change.releaseTime.resolveTime(now));
    }
    List<Reservation> route = Objects.requireNonNull(routePlan).reservations();
    if (Amendments.clipReservations(
            route, Window.ofSeconds(now.getEpochSecond(), Window.OPEN_END_SECONDS))
        .isEmpty()) {
      throw RequestException.createInvalid(
          "--route reserves nothing after %s; to end the flight, use --release-after", now);
    }
    if (exitPoint == null || exitAltitudeMeters == null) {
      return amendments.replaceReservations(reference, route);
    }
    double[] degrees = AreaOptions.parsePoint("--exit-at", exitPoint);
    FreezeExit exit =
        new FreezeExit(
            Cells.H3.latLngToCell(degrees[0], degrees[1], airspace.getCellResolution()),
            (int) Math.floor(exitAltitudeMeters / airspace.getConfig().layerHeightMeters()),
            Instant.EPOCH.until(now).toNanos());
    return amendments.leaveFreeze(reference, exit, route);
  }
}
