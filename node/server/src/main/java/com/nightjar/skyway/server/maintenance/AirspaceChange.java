package com.nightjar.skyway.server.maintenance;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.AirspaceRules;
import com.nightjar.skyway.model.CapacityDifference;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.solver.SerialRule;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Checks that a new airspace keeps every id and leaves every active plan valid. */
final class AirspaceChange {
  private final Airspace oldAirspace;
  private final Airspace newAirspace;

  /** The zones of the networks in which an existing corridor gains cells. */
  private final Set<Integer> extendedZones = new HashSet<>();

  private AirspaceChange(Airspace oldAirspace, Airspace newAirspace) {
    this.oldAirspace = oldAirspace;
    this.newAirspace = newAirspace;
  }

  /** Raises {@link RequestException} unless {@code history} can continue under {@code airspace}. */
  static void checkChange(History history, Airspace airspace) throws IOException {
    AirspaceChange change = new AirspaceChange(history.getAirspace(), airspace);
    change.checkGrid();
    change.requireUnreplicatedCapacities(history);
    change.checkCapacities();
    change.checkNetworks();
    if (!change.extendedZones.isEmpty()) {
      change.checkActivePlans(history);
    }
  }

  private static void requireEqual(String field, Object oldValue, Object newValue) {
    if (!oldValue.equals(newValue)) {
      throw RequestException.createInvalid(
          "%s is %s, expected %s: it cannot change", field, newValue, oldValue);
    }
  }

  private static void requireNotLower(String field, long oldValue, long newValue) {
    if (newValue < oldValue) {
      throw RequestException.createInvalid(
          "%s is %d, expected at least %d: it cannot decrease", field, newValue, oldValue);
    }
  }

  private void checkGrid() {
    AirspaceConfig oldConfig = oldAirspace.getConfig();
    AirspaceConfig newConfig = newAirspace.getConfig();
    requireEqual("cell_resolution", oldConfig.cellResolution(), newConfig.cellResolution());
    requireEqual("layer_count", oldConfig.layerCount(), newConfig.layerCount());
    requireEqual("layer_height_m", oldConfig.layerHeightMeters(), newConfig.layerHeightMeters());
    requireEqual("slot_seconds", oldConfig.slotSeconds(), newConfig.slotSeconds());
    requireNotLower("default_capacity", oldConfig.defaultCapacity(), newConfig.defaultCapacity());
    if (newConfig.maxLinkedCorridors() != oldConfig.maxLinkedCorridors()) {
      newAirspace.validateNewSettings();
      requireNotLower(
          "max_linked_corridors",
          RuleVersion.DEFAULT.getMaxLinkedCorridors(oldAirspace),
          newConfig.maxLinkedCorridors());
    }
    if (newConfig.defaultNoiseDb() > oldConfig.defaultNoiseDb()) {
      throw RequestException.createInvalid(
          "default_noise_db is %d, expected at most %d: it cannot increase",
          newConfig.defaultNoiseDb(), oldConfig.defaultNoiseDb());
    }
  }

  /** Replicated capacities override the file's, so a raise there could be void, or even a fall. */
  private void requireUnreplicatedCapacities(History history) throws IOException {
    AirspaceConfig config = newAirspace.getConfig();
    Airspace target =
        new Airspace(
            oldAirspace.getConfig().withCapacities(config.defaultCapacity(), config.capacities()));
    if (CapacityDifference.addDifference(
            RuleEdit.EMPTY, new AirspaceRules(oldAirspace, List.of()), 0, target)
        .changesCapacities()) {
      history.scanPlans(plan -> {
        if (plan.isAdmittedChange()
            && Configuration.Version.of(plan).edit() instanceof RuleEdit edit
            && edit.changesCapacities()) {
          throw RequestException.createInvalid(
              "the capacities differ from those in the cluster directory's airspace.json, but are replicated by now; change them with 'skyway config airspace'");
        }
      });
    }
  }

  private void checkCapacities() {
    Stream.of(oldAirspace, newAirspace)
        .flatMap(airspace -> airspace.getConfig().capacities().stream())
        .flatMapToLong(entry -> entry.cells().stream())
        .forEach(cell ->
            requireNotLower(
                "the capacity of cell " + Cells.formatCell(cell),
                oldAirspace.getCapacity(cell),
                newAirspace.getCapacity(cell)));
  }

  /** Ids and stored conflicts contain network indexes, so new networks go last. */
  private void checkNetworks() {
    List<AirspaceConfig.CorridorNetwork> oldNetworks = oldAirspace.getConfig().corridorNetworks();
    List<AirspaceConfig.CorridorNetwork> newNetworks = newAirspace.getConfig().corridorNetworks();
    requireNotLower("the number of corridor_networks", oldNetworks.size(), newNetworks.size());
    for (int index = 0; index < oldNetworks.size(); index++) {
      AirspaceConfig.CorridorNetwork network = newNetworks.get(index);
      requireEqual(
          "corridor_networks[%d].name".formatted(index),
          oldNetworks.get(index).name(),
          network.name());
      Map<String, CellSet> cellsByName = new HashMap<>();
      network.corridors().forEach(corridor -> cellsByName.put(corridor.name(), corridor.cells()));
      for (AirspaceConfig.Corridor corridor : oldNetworks.get(index).corridors()) {
        CellSet newCells = cellsByName.get(corridor.name());
        if (newCells == null || !corridor.cells().stream().allMatch(newCells::contains)) {
          throw RequestException.createInvalid(
              "corridor \"%s\" must stay in network \"%s\" with all of its cells",
              corridor.name(), network.name());
        }
        if (newCells.size() > corridor.cells().size()) {
          extendedZones.add(Zones.getNetworkZone(index));
        }
      }
    }
  }

  /** A new corridor has no constraints yet, so only an extended one can invalidate a plan. */
  private void checkActivePlans(History history) throws IOException {
    // The plans fit the replicated capacities, which may exceed those of the file.
    SerialRule rule =
        new SerialRule(
            new Airspace(newAirspace.getConfig().withCapacities(Integer.MAX_VALUE, List.of())));
    for (DecidedPlan decided : listAffectedPlans(history)) {
      Plan plan = decided.plan().decodePlan();
      // Without its targets an amendment is no longer exempt from a freeze.
      List<Constraint> clauses =
          plan.constraints().stream()
              .filter(Constraint.CorridorConstraint.class::isInstance)
              .toList();
      Plan withoutTargets = plan.withEffects(plan.reservations(), clauses, List.of());
      Verdict verdict = rule.applyPlan(decided.getId(), withoutTargets, decided.position());
      if (verdict.status() != Status.ADMITTED) {
        Conflict conflict = verdict.conflict();
        throw RequestException.createInvalid(
            "active plan %s (operator \"%s\", reference \"%s\") would conflict with %s under the new corridors; cancel one of them or wait until it has ended",
            decided.getId(),
            plan.operator(),
            plan.reference(),
            conflict == null ? List.of() : conflict.core());
      }
    }
  }

  /** Lists the active plans in extended networks whose slots a new plan could still use. */
  private List<DecidedPlan> listAffectedPlans(History history) throws IOException {
    long minEndSeconds =
        TimeUnit.MICROSECONDS.toSeconds(Positions.getMicros(history.getThrough()))
            - PlanValidator.MAX_PAST_SECONDS
            - newAirspace.getConfig().slotSeconds();
    Map<PlanId, DecidedPlan> planById = new LinkedHashMap<>();
    history.scanPlans(plan -> {
      if (plan.verdict().status() == Status.ADMITTED) {
        PlanCodec.Header header = PlanCodec.decodeHeader(plan.plan().content());
        header.replaces().forEach(planById::remove);
        if (header.latestEndSeconds() >= minEndSeconds && touchesExtendedNetwork(plan)) {
          planById.put(plan.getId(), plan);
        }
      }
    });
    return List.copyOf(planById.values());
  }

  private boolean touchesExtendedNetwork(DecidedPlan plan) {
    return Arrays.stream(
            Zones.listPlanZones(plan.getId(), plan.plan().decodePlan(), List.of(), newAirspace))
        .anyMatch(extendedZones::contains);
  }
}
