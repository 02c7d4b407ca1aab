package com.nightjar.skyway.workload;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Generates a workload on demand, in constant memory. Each part takes every N-th send time and has
 * its own random sequence, so a process computes only what it sends.
 */
public final class GeneratedWorkload implements Workload {
  private final WorkloadConfig config;
  private final SplittableRandom random;
  private final Scenario scenario;
  private @Nullable AirspaceConfig airspaceConfig;
  private long nextIndex;

  public GeneratedWorkload(WorkloadConfig config) {
    this.config = config;
    random =
        new SplittableRandom(
            new SplittableRandom(config.seed()).nextLong()
                + config.part().index()
                + ((long) config.runIndex() << Integer.SIZE));
    nextIndex = config.part().index();
    scenario =
        switch (config.profile()) {
          case RUSH -> MixedScenario.createRush(config, random);
          case LOCAL_RUSH, CROWD -> new RushScenario(config, random);
          case CONFLICTS -> new ConflictScenario(config, Metro.ALL, random);
          case DENSE_CONFLICTS ->
              MixedScenario.addDenseConflicts(new RushScenario(config, random), config, random);
          case MIXED -> MixedScenario.createMixed(config, random);
          case BOOKINGS -> new BookingScenario(config, new RushScenario(config, random), random);
          case LARGE_PLANS ->
              new LargePlanScenario(config, new RushScenario(config, random), random);
          case PERCOLATION -> new PercolationScenario(config, random);
          case INCIDENT -> new IncidentScenario(config, new RushScenario(config, random), random);
          case LONG_ROUTES -> new LongRouteScenario(new Country(config), random);
          case HOT_HUB -> new HotCellScenario(config, random, 1);
          case HOT_PAIR -> new HotCellScenario(config, random, 2);
          case CHAIN -> new ChainScenario(config);
        };
  }

  /**
   * Returns the plans of a workload as one caller would submit them, with {@code replaces} filled
   * in, for a run whose base time is {@code baseSeconds}. Reads are omitted.
   */
  public Stream<Plan> streamPlans(long baseSeconds) {
    return streamPlans(baseSeconds, new Airspace(getAirspace()));
  }

  /** The same, for a caller that has already built this workload's {@code airspace}. */
  public Stream<Plan> streamPlans(long baseSeconds, Airspace airspace) {
    Map<String, PlanId> idByReference = new HashMap<>();
    Predicate<String> isTarget = createTargetFilter();
    return Stream.generate(this::readOperation)
        .takeWhile(Objects::nonNull)
        .filter(Operation.Submit.class::isInstance)
        .map(Operation.Submit.class::cast)
        .map(submit -> {
          List<PlanId> targets =
              submit.targetReferences().stream()
                  .map(reference -> Objects.requireNonNull(idByReference.get(reference)))
                  .toList();
          Plan plan = submit.resolvePlan(baseSeconds, targets);
          if (isTarget.test(plan.reference())) {
            idByReference.put(plan.reference(), PlanCodec.encodePlan(plan, airspace).id());
          }
          return plan;
        });
  }

  @Override
  public AirspaceConfig getAirspace() {
    if (airspaceConfig == null) {
      airspaceConfig = scenario.getAirspace();
    }
    return airspaceConfig;
  }

  @Override
  public Predicate<String> createTargetFilter() {
    return reference -> reference.startsWith(Plans.TARGET_PREFIX);
  }

  @Override
  public @Nullable Operation readOperation() {
    if (nextIndex >= config.getOperationCount()) {
      return null;
    }
    long index = nextIndex;
    nextIndex += config.part().count();
    long atMicros = config.getSendMicros(index + random.nextDouble());
    return scenario.createOperation(index, atMicros);
  }
}
