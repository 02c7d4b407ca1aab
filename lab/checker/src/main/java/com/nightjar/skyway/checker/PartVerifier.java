package com.nightjar.skyway.checker;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PositionInterval;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.workload.Part;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Verifies one part of a run that is too large for one machine. A part is a set of {@linkplain
 * ComponentSplitter components}. It reads all input twice, and keeps only its own. If all parts
 * pass on the same input, so would {@link HistoryVerifier} on the whole. See
 * journal/parallel-verification.md.
 */
public final class PartVerifier {
  private final ComponentSplitter splitter;
  private final SessionChecker sessionChecker = new SessionChecker();

  /** The lowest token of each plan that was acknowledged without a verdict. */
  private final Map<PlanId, Long> tokenByPendingId = new ConcurrentHashMap<>();

  private final AtomicReference<StateSummary> summary = new AtomicReference<>(StateSummary.EMPTY);

  private PartVerifier(Airspace airspace) {
    splitter = new ComponentSplitter(airspace);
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
    IntPredicate isOwnZone = verifier.splitter.selectZones(part);
    List<DecidedPlan> ownPlans =
        selectRecords(
            plans,
            plan ->
                plan.isAdmittedChange()
                    || isOwnZone.test(ComponentSplitter.getAnchor(plan).getHomeZone()));
    ownPlans.sort(Comparator.comparingLong(DecidedPlan::position));
    Findings findings =
        HistoryVerifier.verifyHistory(
            airspace,
            selectRecords(history, entry -> isOwnZone.test(ComponentSplitter.getHomeZone(entry))),
            new ClusterRecord(ownPlans, Map.of(), salvagedIntervals),
            clockSkew,
            verifier.sessionChecker,
            isOwnZone);
    StateSummary total = Objects.requireNonNull(verifier.summary.get());
    findings.addCoverage(
        "plans of all parts, with digest " + total.formatDigest(),
        total.admittedCount() + total.excludedCount() + total.quarantinedCount());
    return findings;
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
    if (entry instanceof HistoryEntry.Read read) {
      splitter.addRead(read);
    } else if (entry instanceof HistoryEntry.Submission submission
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
    splitter.addPlan(plan);
    summary.accumulateAndGet(HistoryVerifier.summarizePlan(plan), StateSummary::addSummary);
    Long token = tokenByPendingId.get(plan.getId());
    if (token != null) {
      sessionChecker.addAcknowledgement(token, plan.position());
    }
  }
}
