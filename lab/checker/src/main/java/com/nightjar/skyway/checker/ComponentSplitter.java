package com.nightjar.skyway.checker;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.workload.Part;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntHashMap;

/**
 * Splits the zones into components that no plan, target or read connects. The serial rule gives the
 * same verdicts to a component's plans alone, so components are replayed in parallel. Its memory
 * grows only with the zones, and its result does not depend on the order of the input. It is
 * thread-safe.
 */
final class ComponentSplitter {
  /** Plans in position order, and reads. */
  record Component(List<DecidedPlan> plans, List<HistoryEntry.Read> reads) {}

  private final Airspace airspace;

  /** A union-find forest, whose roots are the lowest zones of their components. */
  private final Int2IntHashMap parentByZone = new Int2IntHashMap(-1);

  private final Map<Integer, Long> planCountByHomeZone = new HashMap<>();

  ComponentSplitter(Airspace airspace) {
    this.airspace = airspace;
  }

  /** Returns the components, largest first. */
  static List<Component> splitComponents(
      Airspace airspace, List<DecidedPlan> plans, List<HistoryEntry.Read> reads) {
    ComponentSplitter splitter = new ComponentSplitter(airspace);
    plans.parallelStream().forEach(splitter::addPlan);
    reads.forEach(splitter::addRead);
    Map<Integer, Component> componentByRoot = new HashMap<>();
    IntFunction<Component> componentOfZone =
        zone ->
            componentByRoot.computeIfAbsent(
                splitter.findRoot(zone), _ -> new Component(new ArrayList<>(), new ArrayList<>()));
    plans.forEach(plan -> componentOfZone.apply(getAnchor(plan).getHomeZone()).plans().add(plan));
    reads.forEach(read -> componentOfZone.apply(getHomeZone(read)).reads().add(read));
    return componentByRoot.values().stream()
        .sorted(Comparator.comparingInt(component -> -component.plans().size()))
        .toList();
  }

  /** Returns the plan whose component judges {@code plan}: itself, or one that refused a change. */
  static PlanId getAnchor(DecidedPlan plan) {
    Conflict conflict = plan.verdict().conflict();
    return plan.getId().isChange() && conflict != null && !conflict.core().isEmpty()
        ? conflict.core().getFirst()
        : plan.getId();
  }

  static int getHomeZone(HistoryEntry entry) {
    return switch (entry) {
      case HistoryEntry.Submission submission -> submission.id().getHomeZone();
      case HistoryEntry.Read read -> Zones.getCellZone(read.cells().getCell(0));
    };
  }

  void addPlan(DecidedPlan listed) {
    Plan plan = listed.plan().decodePlan();
    int homeZone = listed.getId().getHomeZone();
    int[] zones = Zones.listPlanZones(listed.getId(), plan, List.of(), airspace);
    synchronized (this) {
      planCountByHomeZone.merge(homeZone, 1L, Long::sum);
      joinZones(homeZone, zones);
      plan.replaces().forEach(target -> joinZones(homeZone, target.getHomeZone()));
    }
  }

  synchronized void addRead(HistoryEntry.Read read) {
    joinZones(getHomeZone(read), Zones.listCellZones(read.cells()));
  }

  /**
   * Returns a test for the zones of {@code part}. Each component, largest first, goes to the part
   * with the fewest plans. Zones in a component without plans belong to part 0.
   */
  synchronized IntPredicate selectZones(Part part) {
    Map<Integer, Long> planCountByRoot = new TreeMap<>();
    planCountByHomeZone.forEach(
        (zone, count) -> planCountByRoot.merge(findRoot(zone), count, Long::sum));
    long[] planCounts = new long[part.count()];
    Map<Integer, Integer> partIndexByRoot = new HashMap<>();
    planCountByRoot.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .forEachOrdered(component -> {
          int partIndex =
              IntStream.range(0, part.count())
                  .reduce(0, (best, next) -> planCounts[next] < planCounts[best] ? next : best);
          planCounts[partIndex] += component.getValue();
          partIndexByRoot.put(component.getKey(), partIndex);
        });
    Int2IntHashMap partIndexByZone = new Int2IntHashMap(-1);
    for (int zone : List.copyOf(parentByZone.keySet())) {
      partIndexByZone.put(zone, (int) partIndexByRoot.getOrDefault(findRoot(zone), 0));
    }
    return zone -> partIndexByZone.getOrDefault(zone, 0) == part.index();
  }

  private void joinZones(int firstZone, int... otherZones) {
    for (int otherZone : otherZones) {
      int firstRoot = findRoot(firstZone);
      int otherRoot = findRoot(otherZone);
      parentByZone.put(Math.max(firstRoot, otherRoot), Math.min(firstRoot, otherRoot));
    }
  }

  private int findRoot(int zone) {
    int root = zone;
    while (parentByZone.getOrDefault(root, root) != root) {
      root = parentByZone.get(root);
    }
    parentByZone.put(zone, root);
    return root;
  }
}
