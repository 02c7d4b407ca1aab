package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.corridor.Clause;
import com.nightjar.skyway.engine.corridor.CoreSearch;
import com.nightjar.skyway.engine.corridor.FormulaBuilder;
import com.nightjar.skyway.engine.corridor.Result;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Rule;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Checks, plan by plan, the slots of one block and network that the guard does not pass. */
final class NetworkCheck {
  /** Any number of plans can wait, so none keeps a copy of a larger formula meanwhile. */
  private static final int MAX_PROVISIONAL_TERM_COUNT = 32;

  private final FormulaBuilder builder;
  private final RuleCertificates certificates;
  private final Evaluation evaluation;
  private final FormulaBuilder.Network network;
  private final SlotBlock block;
  private final CorridorGuard guard;

  NetworkCheck(
      Airspace airspace,
      FormulaBuilder builder,
      RuleCertificates certificates,
      Evaluation evaluation,
      int networkIndex,
      SlotBlock block,
      List<CorridorTerm> terms) {
    this.builder = builder;
    this.certificates = certificates;
    this.evaluation = evaluation;
    this.block = block;
    int limit = evaluation.footprint.options().ruleVersion().getMaxLinkedCorridors(airspace);
    network = new FormulaBuilder.Network(networkIndex, limit);
    guard = new CorridorGuard(builder, network, evaluation, isOrdered(), terms);
  }

  /** Returns the next slot to check, or {@link Long#MAX_VALUE}. */
  long findCandidateSlot() {
    CorridorGuard.Range range = guard.findCandidate();
    return range == null ? Long.MAX_VALUE : block.getFirstSlot(range.slotMask());
  }

  /**
   * Checks the next candidate slot. Returns the search that decides it if its formula is final and
   * may fail. Otherwise it reports the result to the evaluation, and returns null.
   */
  @Nullable CoreSearch checkCandidate(NetworkReservations reservations) {
    CorridorGuard.Range range = Objects.requireNonNull(guard.findCandidate());
    List<CorridorTerm> terms = new ArrayList<>(range.terms().size());
    TrackedAttempt blocker = null;
    boolean areLinksCertain = true;
    for (CorridorTerm term : range.terms()) {
      if (term.source != CorridorTerm.Source.COUNTERS) {
        terms.add(term);
        blocker = selectHigher(blocker, term.blocker);
        areLinksCertain &= term.blocker == null || !term.clause.isChoice();
      }
    }
    if (range.result() == Result.OVER_LIMIT && areLinksCertain) {
      guard.removeSlots(range.slotMask());
      evaluation.reportOverLimit();
      return null;
    }
    BitSet reserved = findCountedCorridors(range.terms());
    // The slots of a range differ only in the plans that reserve their corridors.
    guard.removeSlots(reserved.isEmpty() ? range.slotMask() : Long.lowestOneBit(range.slotMask()));
    NetworkReservations.Reservers reservers =
        reservations.findLastReservers(
            evaluation, network.index(), reserved, block.getFirstSlot(range.slotMask()));
    blocker = selectHigher(blocker, reservers.blocker());
    Result worstResult =
        reservers.possibleCorridors().equals(reserved)
            ? range.result()
            : solveTerms(terms, reservers.possibleCorridors());
    if (worstResult == Result.SATISFIABLE && (blocker == null || !isOrdered())) {
      return null;
    }
    if (blocker == null && evaluation.blockers.isEmpty()) {
      return createSearch(terms, reservers);
    }
    if (worstResult == Result.UNSATISFIABLE
        && evaluation.blockers.isEmpty()
        && terms.size() <= MAX_PROVISIONAL_TERM_COUNT) {
      evaluation.provisionalFailure =
          new ProvisionalFailure(
              block.getFirstSlot(range.slotMask()),
              createSearch(terms, reservers),
              listHandles(terms, reservers));
    }
    if (blocker != null) {
      evaluation.reportBlocker(blocker);
    }
    // More plans can turn unsatisfiable into over the limit, but neither into satisfiable.
    terms.removeIf(term -> term.blocker != null);
    Result bestResult = solveTerms(terms, reservers.certainCorridors());
    if (bestResult == Result.UNSATISFIABLE || bestResult == Result.OVER_LIMIT) {
      evaluation.reportInadmissible();
    }
    return null;
  }

  private static IntArrayList listHandles(
      List<CorridorTerm> terms, NetworkReservations.Reservers reservers) {
    IntArrayList handles = new IntArrayList();
    for (CorridorTerm term : terms) {
      if (term.source == CorridorTerm.Source.LOWER_PLAN) {
        handles.addInt(term.handle);
      }
    }
    for (int handle : reservers.lastHandles()) {
      handles.addInt(handle);
    }
    return handles;
  }

  private boolean isOrdered() {
    return certificates.getPolicy(Rule.CORRIDOR) == RuleCertificates.Policy.ORDER;
  }

  private Result solveTerms(List<CorridorTerm> terms, BitSet reserved) {
    List<CorridorTerm> allTerms = new ArrayList<>(terms);
    for (int index = reserved.nextSetBit(0); index >= 0; index = reserved.nextSetBit(index + 1)) {
      allTerms.add(new CorridorTerm(CorridorTerm.Source.COUNTERS, Clause.getReservation(index), 0));
    }
    return guard.solveTerms(allTerms);
  }

  /** Returns the corridors that the index reserves, except those that the plan itself opens. */
  private static BitSet findCountedCorridors(List<CorridorTerm> terms) {
    BitSet corridors = new BitSet();
    for (CorridorTerm term : terms.reversed()) {
      Clause clause = term.clause;
      if (term.source != CorridorTerm.Source.LOWER_PLAN
          && !clause.isChoice()
          && !clause.isClosure()) {
        for (int corridor : clause.corridors()) {
          corridors.set(corridor, term.source == CorridorTerm.Source.COUNTERS);
        }
      }
    }
    return corridors;
  }

  /** The higher blocker is usually decided later, so waiting for it saves evaluations. */
  static @Nullable TrackedAttempt selectHigher(
      @Nullable TrackedAttempt first, @Nullable TrackedAttempt second) {
    return first == null || (second != null && second.position > first.position) ? second : first;
  }

  /**
   * Omits the plans that the deletion pass would remove in any case: those off the failing
   * components, and all but a corridor's last reserver.
   */
  private CoreSearch createSearch(
      List<CorridorTerm> terms, NetworkReservations.Reservers reservers) {
    List<Clause> ownClauses = new ArrayList<>();
    SortedMap<Long, CoreSearch.Member> members = new TreeMap<>();
    for (CorridorTerm term : terms) {
      boolean isOwn = term.source == CorridorTerm.Source.OWN_PLAN;
      (isOwn ? ownClauses : addMember(members, term.handle, reservers).clauses()).add(term.clause);
    }
    reservers.lastHandles().forEach(handle -> addMember(members, handle, reservers));
    return new CoreSearch(builder, network, ownClauses, List.copyOf(members.values()));
  }

  /** Returns the member of a plan, and creates it with the plan's reservations if it is new. */
  private CoreSearch.Member addMember(
      SortedMap<Long, CoreSearch.Member> memberByPosition,
      int handle,
      NetworkReservations.Reservers reservers) {
    return memberByPosition.computeIfAbsent(
        evaluation.view.getPosition(handle),
        _ -> new CoreSearch.Member(evaluation.view.getId(handle), reservers.listClauses(handle)));
  }
}
