package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.Area;
import com.nightjar.skyway.engine.index.EntryCursor;
import com.nightjar.skyway.engine.index.PlanTable;
import com.nightjar.skyway.engine.index.TileConstraint;
import com.nightjar.skyway.engine.index.Tiles;
import com.nightjar.skyway.model.CellDemand;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Rule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the capacity, noise or freeze rule at one candidate resource, plan by plan. Each of
 * these rules is a sum of {@link CellDemand}s. The worst case counts every plan that is possibly
 * active, and the best case only those that certainly are.
 */
final class ResourceCheck {
  /** One cell, given by its bit in the tile, in one slot. The layer is 0 except for capacity. */
  record Resource(long slot, long tile, long bit, int layer) {
    /** Returns the cell and slot in those of {@code layerMask} that lie in {@code band}. */
    Area createArea(ResourceIndex resources, int band, long layerMask) {
      return resources.createArea(
          tile, band, Tiles.getPeriod(slot), bit, layerMask, slot, slot + 1);
    }
  }

  /** One other plan's demand at the resource. */
  private record Term(long position, int handle, boolean isCertain, CellDemand demand)
      implements Comparable<Term> {
    @Override
    public int compareTo(Term other) {
      int order = Long.compare(position, other.position);
      return order != 0 ? order : Integer.compare(handle, other.handle);
    }
  }

  private final ResourceIndex resources;
  private final Capacities capacities;
  private final RuleCertificates certificates;
  private final Evaluation evaluation;
  private final Rule rule;
  private final List<Term> terms = new ArrayList<>();
  private @Nullable TrackedAttempt blocker;

  ResourceCheck(
      ResourceIndex resources,
      Capacities capacities,
      RuleCertificates certificates,
      Evaluation evaluation,
      Rule rule) {
    this.resources = resources;
    this.capacities = capacities;
    this.certificates = certificates;
    this.evaluation = evaluation;
    this.rule = rule;
  }

  /**
   * Reports the result at {@code resource} to the evaluation.
   *
   * @param ownLoad 0 if the plan only caps the resource
   * @param constraints the constraints of the rule in the tile, with the plan's own caps; for the
   *     freeze rule, exactly the freezes that bind the plan there
   */
  void checkResource(Resource resource, long ownLoad, List<TileConstraint> constraints) {
    checkDemand(
        resource,
        CellDemand.ofLoad(
            ownLoad, rule != Rule.FREEZE && evaluation.footprint.isExemptFromClosures()),
        constraints);
  }

  /** Reports whether the lower plans fit a new {@code capacity} of {@code resource}. */
  void checkCapacity(Resource resource, long capacity) {
    checkDemand(resource, CellDemand.ofCapacity(capacity), List.of());
  }

  private void checkDemand(Resource resource, CellDemand demand, List<TileConstraint> constraints) {
    terms.clear();
    blocker = null;
    CellDemand airspace = CellDemand.NONE;
    if (rule == Rule.CAPACITY) {
      long position = evaluation.view.getEndPosition();
      TrackedAttempt change =
          capacities.findBlocker(resource.tile(), resource.bit(), resource.slot(), position);
      if (change != null) {
        evaluation.reportBlocker(change);
        return;
      }
      airspace =
          CellDemand.ofCapacity(
              capacities.getCapacity(resource.tile(), resource.bit(), resource.slot(), position));
    }
    long ownLoad = demand.load();
    CellDemand own = demand;
    for (TileConstraint constraint : constraints) {
      if (rule == Rule.FREEZE
          || (constraint.getMask(resource.slot(), resource.layer()) & resource.bit()) != 0) {
        if (constraint.handle() == evaluation.handle) {
          own = own.addDemand(CellDemand.ofCap(constraint.limit()));
        } else {
          addTerm(constraint.handle(), CellDemand.ofCap(constraint.limit()));
        }
      }
    }
    CellDemand certainLimits = addTerms(airspace, true);

    boolean isScanComplete = rule == Rule.FREEZE || addLoads(resource, certainLimits);
    evaluation.addCost(terms.size());
    if (rule != Rule.CAPACITY || !constraints.isEmpty()) {
      mergeTerms();
    }
    CellDemand base = own.addDemand(airspace);
    CellDemand worst = addTerms(base, false);

    boolean isOrdered =
        blocker != null && certificates.getPolicy(rule) == RuleCertificates.Policy.ORDER;
    if (isScanComplete && !own.causesViolation(worst) && !isOrdered) {
      if (rule == Rule.CAPACITY && ownLoad > 0) {
        evaluation.worstCaseUnits = Math.max(evaluation.worstCaseUnits, worst.load());
      }
    } else if (blocker == null) {

      evaluation.reportFailure(() -> createConflict(resource, base.findCore(terms, Term::demand)));
    } else {
      evaluation.reportBlocker(blocker);
      if (addTerms(base, true).isViolated()) {
        evaluation.reportInadmissible();
      }
      evaluation.reportBlockedResource(rule, resource, ownLoad);
    }
  }

  private boolean addLoads(Resource resource, CellDemand certainLimits) {
    long layerMask = rule == Rule.CAPACITY ? 1L << resource.layer() : -1L;
    boolean isScanComplete = true;
    for (int band = 0; band < resources.reservations.getBandCount(); band++) {
      Area filter = resource.createArea(resources, band, layerMask);
      isScanComplete &= filter.getLaneCount() == 0 || addBucketLoads(filter, certainLimits);
    }
    return isScanComplete;
  }

  /**
   * Adds the lower plans that reserve the resource, and returns whether it saw all of them. It
   * stops once the worst case alone exceeds {@code certainLimits}: no later plan can have been
   * certified here, so a scan is bounded by the limit and not by the number of undecided plans.
   */
  private boolean addBucketLoads(Area filter, CellDemand certainLimits) {
    EntryCursor entry = resources.reservations.openCursor(filter);
    long worstLoad = 0;
    int previousHandle = PlanTable.NO_HANDLE;
    CellDemand demand = CellDemand.NONE;
    boolean isScanComplete = true;
    while (isScanComplete && entry.advanceEntry() && !evaluation.view.isAbove(entry.getHandle())) {
      int handle = entry.getHandle();
      long load = rule == Rule.CAPACITY ? entry.getUnits() : entry.getEnergy();
      // Most plans have equal demands, and share the object.
      if (load != demand.load() || entry.isExemptFromClosures() == demand.needsOpen()) {
        demand = CellDemand.ofLoad(load, entry.isExemptFromClosures());
      }
      if (load > 0 && handle != previousHandle && addTerm(handle, demand)) {
        worstLoad += load;
        isScanComplete =
            blocker == null
                || (worstLoad <= certainLimits.limit()
                    && !(certainLimits.isClosed() && demand.needsOpen()));
      }
      previousHandle = handle;
    }

    return isScanComplete;
  }

  private boolean addTerm(int handle, CellDemand demand) {
    PlanView.Presence presence = certificates.getPresence(rule, evaluation.view, handle);
    if (presence == PlanView.Presence.ABSENT) {
      return false;
    }
    boolean isCertain = presence == PlanView.Presence.CERTAIN;
    if (!isCertain) {
      blocker = evaluation.view.getBlocker();
    }
    terms.add(new Term(evaluation.view.getPosition(handle), handle, isCertain, demand));
    return true;
  }

  /** Leaves one term for each plan, in position order. Noise counts once for all layers. */
  private void mergeTerms() {
    Collections.sort(terms);
    int count = 0;
    for (int index = 0; index < terms.size(); index++) {
      Term term = terms.get(index);
      if (count > 0 && terms.get(count - 1).handle() == term.handle()) {
        Term previous = terms.get(--count);
        term =
            new Term(
                term.position(),
                term.handle(),
                term.isCertain(),
                term.demand().mergeParts(previous.demand()));
      }
      terms.set(count++, term);
    }
    terms.subList(count, terms.size()).clear();
  }

  private CellDemand addTerms(CellDemand base, boolean isCertainOnly) {
    CellDemand.Sum sum = new CellDemand.Sum(base);
    for (int index = 0; index < terms.size(); index++) {
      if (terms.get(index).isCertain() || !isCertainOnly) {
        sum.addDemand(terms.get(index).demand());
      }
    }
    return sum.toDemand();
  }

  private Conflict createConflict(Resource resource, List<Term> coreTerms) {
    List<PlanId> core = new ArrayList<>(coreTerms.size());
    for (Term term : coreTerms) {
      core.add(evaluation.view.getId(term.handle()));
    }
    long cell = resources.tiles.getCell(resource.tile(), resource.bit());
    return new Conflict(rule, resource.slot(), cell, resource.layer(), 0, null, core);
  }
}
