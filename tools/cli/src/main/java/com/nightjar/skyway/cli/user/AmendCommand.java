package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.cli.UsageException;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FlightParts;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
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

  /** The delays that a part has missed, because it would have ended even with them. */
  private final Map<PlanId, Long> missedSecondsById = new HashMap<>();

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
        && plans.stream().anyMatch(plan -> plan.id().equals(run.flightId()))) {
      List<PlanAnswer> parts = run.partIds().stream().map(client::readPlan).toList();
      Map<PlanId, Plan> savedById = new HashMap<>();
      for (PlanAnswer part : parts) {
        if (findSavedAmendment(client, part, run.time()) instanceof Plan saved) {
          savedById.put(part.id(), saved);
        }
      }
      if (!savedById.isEmpty()) {
        output.printWarning("completing the run at " + run.time());
        return submitRun(client, runFile, run, parts, savedById);
      }
    }
    if (findRepeatableTarget(plans) instanceof PlanAnswer target
        && findSavedAmendment(client, target, now) instanceof Plan saved) {
      return amendParts(client, runFile, target, now, Map.of(target.id(), saved));
    }
    return amendParts(client, runFile, PlanSelector.selectActiveFlight(plans), now, Map.of());
  }

  /**
   * {@code savedById} has {@code flight} if an earlier run, which may have been interrupted,
   * amended it.
   */
  private int amendParts(
      SkywayClient client,
      UndecidedRunFile runFile,
      PlanAnswer flight,
      Instant now,
      Map<PlanId, Plan> savedById) {
    boolean isAmendedAgain =
        flight.current() != null && !flight.current().equals(flight.replacedBy());
    List<PlanAnswer> parts =
        new ArrayList<>(
            routePlan != null || isAmendedAgain
                ? List.of()
                : listAffectedParts(client, flight, now));
    if (parts.stream().noneMatch(part -> part.id().equals(flight.id()))) {
      parts.addFirst(flight);
    }
    UndecidedRunFile.Run run =
        new UndecidedRunFile.Run(flight.id(), now, parts.stream().map(PlanAnswer::id).toList());
    return submitRun(client, runFile, run, parts, savedById);
  }

  /**
   * Returns the active parts that lack the change, in an order in which none is moved into the
   * airspace of another.
   */
  private List<PlanAnswer> listAffectedParts(SkywayClient client, PlanAnswer flight, Instant now) {
    int shiftSeconds = Objects.requireNonNullElse(change.shiftSeconds, 0);
    Instant start =
        change.releaseTime != null
            ? change.releaseTime.resolveTime(now)
            : now.minusSeconds(shiftSeconds);
    SavedFlights flights = new SavedFlights(client);
    Map<PlanId, Plan> versions =
        flights.readVersions(flight.id(), Objects.requireNonNull(flight.plan()));
    long[] shifts = listShifts(client, versions);
    String amendedPosition =
        flight.replacedBy() == null ? null : client.readPlan(flight.replacedBy()).position();
    List<PlanAnswer> activeParts = flights.readParts(versions);
    List<PlanAnswer> parts = new ArrayList<>();
    for (PlanAnswer part : activeParts) {
      // In a repeated run, a newer plan is the result of this change or of a later one.
      if (amendedPosition != null
          && Objects.requireNonNull(part.position()).compareTo(amendedPosition) >= 0) {
        continue;
      }
      Plan plan = Objects.requireNonNull(part.plan());
      long[] partShifts = listShifts(client, flights.readVersions(part.id(), plan));
      long lagSeconds = sumDelays(shifts) - sumDelays(partShifts);
      long missedSeconds =
          shiftSeconds > 0 && getEndSeconds(plan) <= now.getEpochSecond()
              ? Math.max(0, lagSeconds)
              : 0;
      boolean isShifted =
          shiftSeconds != 0
              && LongStream.of(partShifts).anyMatch(seconds -> seconds == shiftSeconds)
              && countShifts(partShifts, shiftSeconds) > countShifts(shifts, shiftSeconds);
      if (getEndSeconds(plan) + missedSeconds > start.getEpochSecond() && !isShifted) {
        missedSecondsById.put(part.id(), missedSeconds);
        parts.add(part);
      }
    }
    if (flights.isListingUnavailable()) {
      output.printWarning(
          "a shard cannot be read, so only the parts in this plan's flight_parts are changed; amend any others by id");
    } else if (activeParts.isEmpty()
        && versions.values().stream().noneMatch(SavedFlights::hasLinks)
        && versions.values().stream()
            .anyMatch(plan -> FlightParts.isFull(plan, client.getAirspace()))) {
      output.printWarning(
          "this plan has no flight_parts, so only it is changed; if its flight is split, amend the other parts by id");
    }
    return shiftSeconds < 0 ? parts : parts.reversed();
  }

  /** Counts the {@code shifts} by {@code shiftSeconds}, less those that undid one. */
  private static int countShifts(long[] shifts, int shiftSeconds) {
    return LongStream.of(shifts)
        .filter(seconds -> seconds == shiftSeconds || seconds == -(long) shiftSeconds)
        .mapToInt(seconds -> seconds == shiftSeconds ? 1 : -1)
        .sum();
  }

  private static long sumDelays(long[] shifts) {
    return LongStream.of(shifts).filter(seconds -> seconds > 0).sum();
  }

  /** Returns the seconds of each shift among {@code versions}, which are newest first. */
  private static long[] listShifts(SkywayClient client, Map<PlanId, Plan> versions) {
    return versions.entrySet().stream()
        .gather(Gatherers.windowSliding(2))
        .filter(pair ->
            pair.size() == 2
                && !keepsStart(
                    client,
                    pair.getFirst().getKey(),
                    pair.getFirst().getValue(),
                    pair.getLast().getValue()))
        .mapToLong(pair ->
            getEndSeconds(pair.getFirst().getValue()) - getEndSeconds(pair.getLast().getValue()))
        .toArray();
  }

  /** A shift moves the start too, unless that is clipped to the slot of its filing. */
  private static boolean keepsStart(SkywayClient client, PlanId id, Plan amendment, Plan target) {
    long startSeconds = Objects.requireNonNull(amendment.findFlightWindow()).getStartSeconds();
    return startSeconds == Objects.requireNonNull(target.findFlightWindow()).getStartSeconds()
        && startSeconds
            > Objects.requireNonNull(client.readLocalPlan(id).filedAt()).getEpochSecond();
  }

  private static long getEndSeconds(Plan flight) {
    return Objects.requireNonNull(flight.findFlightWindow()).getEndSeconds();
  }

  private int submitRun(
      SkywayClient client,
      UndecidedRunFile runFile,
      UndecidedRunFile.Run run,
      List<PlanAnswer> parts,
      Map<PlanId, Plan> savedById) {
    List<PartAmendments.Step> steps =
        parts.stream()
            .map(part ->
                new PartAmendments.Step(
                    part,
                    Objects.requireNonNullElseGet(
                        savedById.get(part.id()), () -> createAmendment(part, client, run.time()))))
            .toList();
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
    Plan amendment = createAmendment(flight, client, time);
    Window remainder =
        Window.createOpenEnded(Instant.EPOCH.until(client.readServiceTime()).toNanos());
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
    return saved != null
            && hashRemainder(saved, remainder, client.getAirspace())
                .equals(hashRemainder(amendment, remainder, client.getAirspace()))
        ? saved
        : null;
  }

  /** Omits what depends on the time of the run: the past, and the time of an exit. */
  private static PlanId hashRemainder(Plan plan, Window remainder, Airspace airspace) {
    FreezeExit exit = plan.options().exit();
    return PlanCodec.encodePlan(
            plan.withEffects(
                    Amendments.clipReservations(plan.reservations(), remainder),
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
      return amendments.shiftFlight(
          reference,
          Duration.ofSeconds(
              change.shiftSeconds + missedSecondsById.getOrDefault(answer.id(), 0L)));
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
