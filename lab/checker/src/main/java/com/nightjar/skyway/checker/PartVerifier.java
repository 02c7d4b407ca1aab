package com.nightjar.skyway.checker;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PositionInterval;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.workload.Part;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.agrona.collections.LongHashSet;

/**
 * Verifies one part of a run that is too large for one machine. A part is a range of zones. It
 * reads the input several times, and keeps only what its {@linkplain Slice slices} need. If all
 * parts pass on the same input, so would {@link HistoryVerifier} on the whole.
 */
public final class PartVerifier {
  private final Airspace airspace;
  private final RangeSplitter splitter = new RangeSplitter();
  private final PlanFamilies families = new PlanFamilies();

  /** A quarantine does not name its network, so one part has all that quarantined plans touch. */
  private final NavigableSet<Integer> quarantineNetworkZones = new ConcurrentSkipListSet<>();

  private final SessionChecker sessionChecker = new SessionChecker();

  /** The lowest token of each plan that was acknowledged without a verdict. */
  private final Map<PlanId, Long> tokenByPendingId = new ConcurrentHashMap<>();

  private final AtomicReference<StateSummary> summary = new AtomicReference<>(StateSummary.EMPTY);

  private PartVerifier(Airspace airspace) {
    this.airspace = airspace;
  }

  /** The coverage names the digest of all {@code plans}, for comparison with {@code /v1/state}. */
  public static Findings verifyPart(
      Airspace airspace,
      RecordSource<HistoryEntry> history,
      RecordSource<DecidedPlan> plans,
      List<PositionInterval> salvagedIntervals,
      Part part,
      Duration clockSkew) {
    PartVerifier verifier = new PartVerifier(airspace);
    history.visitRecords(verifier::indexEntry);
    plans.visitRecords(verifier::indexPlan);
    IntPredicate isOwnZone = verifier.selectZones(part);
    Predicate<PlanId> isSelected = verifier.selectFamilies(plans, isOwnZone);
    List<DecidedPlan> ownPlans =
        selectRecords(plans, plan -> plan.isAdmittedChange() || isSelected.test(plan.getId()));
    ownPlans.sort(Comparator.comparingLong(DecidedPlan::position));
    List<HistoryEntry> ownHistory =
        selectRecords(
            history,
            entry ->
                switch (entry) {
                  case HistoryEntry.Submission submission ->
                      isOwnZone.test(submission.id().getHomeZone())
                          || isSelected.test(submission.id());
                  case HistoryEntry.Read read ->
                      IntStream.of(Zones.listCellZones(read.cells())).anyMatch(isOwnZone);
                });
    Findings findings =
        HistoryVerifier.verifyHistory(
            airspace,
            ownHistory,
            new ClusterRecord(ownPlans, Map.of(), salvagedIntervals),
            clockSkew,
            verifier.sessionChecker,
            isOwnZone,
            HistoryVerifier.selectSliceCount(ownPlans));
    StateSummary total = Objects.requireNonNull(verifier.summary.get());
    findings.addCoverage(
        "plans of all parts, with digest " + total.formatDigest(),
        total.admittedCount() + total.excludedCount() + total.quarantinedCount());
    return findings;
  }

  private IntPredicate selectZones(Part part) {
    long[] bounds = splitter.computeBounds(part.count());
    return zone -> {
      int key =
          Zones.isNetworkZone(zone) && quarantineNetworkZones.contains(zone)
              ? quarantineNetworkZones.first()
              : zone;
      return key >= bounds[part.index()] && key < bounds[part.index() + 1];
    };
  }

  /** Returns a test for the plans whose family touches an own zone, or reports a conflict there. */
  private Predicate<PlanId> selectFamilies(
      RecordSource<DecidedPlan> plans, IntPredicate isOwnZone) {
    LongHashSet ownFamilies = new LongHashSet();
    plans.visitRecords(listed -> {
      if (streamZones(listed, listed.plan().decodePlan()).anyMatch(isOwnZone)
          || (listed.verdict().conflict() instanceof Conflict conflict
              && conflict.rule() != Rule.TARGET_INACTIVE
              && isOwnZone.test(Slice.getZone(conflict)))) {
        synchronized (ownFamilies) {
          ownFamilies.add(families.findFamily(listed.getId()));
        }
      }
    });
    return id -> ownFamilies.contains(families.findFamily(id));
  }

  private IntStream streamZones(DecidedPlan listed, Plan plan) {
    return IntStream.of(Zones.listPlanZones(listed.getId(), plan, List.of(), airspace));
  }

  private static <T> List<T> selectRecords(RecordSource<T> source, Predicate<T> isSelected) {
    List<T> records = Collections.synchronizedList(new ArrayList<>());
    source.visitRecords(record -> {
      if (isSelected.test(record)) {
        records.add(record);
      }
    });
    return records;
  }

  private void indexEntry(HistoryEntry entry) {
    if (entry instanceof HistoryEntry.Submission submission
        && HistoryVerifier.isAcknowledged(submission)) {
      if (submission.verdict() == null) {
        tokenByPendingId.merge(submission.id(), submission.session(), Math::min);
      } else {
        // The plan's own part checks that this position is the listed one.
        sessionChecker.addAcknowledgement(submission.session(), submission.position());
      }
    }
  }

  private void indexPlan(DecidedPlan plan) {
    Plan content = plan.plan().decodePlan();
    if (!content.replaces().isEmpty()) {
      families.addPlan(plan.getId(), content.replaces());
    }
    int homeZone = plan.getId().getHomeZone();
    streamZones(plan, content)
        .filter(zone -> zone == homeZone || Zones.isNetworkZone(zone))
        .forEach(zone -> {
          splitter.addPlan(zone);
          if (Zones.isNetworkZone(zone) && plan.verdict().status() == Status.QUARANTINED) {
            quarantineNetworkZones.add(zone);
          }
        });
    summary.accumulateAndGet(
        StateSummary.EMPTY.addPlan(plan, content.replaces()), StateSummary::addSummary);
    Long token = tokenByPendingId.get(plan.getId());
    if (token != null) {
      sessionChecker.addAcknowledgement(token, plan.position());
    }
  }
}
