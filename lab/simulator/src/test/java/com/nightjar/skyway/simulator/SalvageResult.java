package com.nightjar.skyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.checker.ClusterRecord;
import com.nightjar.skyway.checker.Findings;
import com.nightjar.skyway.checker.HistoryVerifier;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.PositionInterval;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.salvage.SalvageReport;
import com.nightjar.skyway.solver.SerialRule;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The outputs of a salvage, and the checks that every salvage must pass. It uses no engine code.
 */
final class SalvageResult {
  final SalvageReport report;
  final BackupFile backup;
  private final Map<PlanId, DecidedPlan> plansById = new LinkedHashMap<>();
  private final Map<PlanId, DecidedPlan> stubsById = new HashMap<>();
  private final Map<PlanId, Plan> activePlansById = new LinkedHashMap<>();

  SalvageResult(SalvageReport report, BackupFile backup) throws IOException {
    this.report = report;
    this.backup = backup;
    backup.scanStubs(stub -> stubsById.put(stub.decided().getId(), stub.decided()));
    assertThat(backup.scanPlans(this::addPlan).formatDigest()).isEqualTo(report.digest());
    assertThat(plansById.values().stream().map(DecidedPlan::position))
        .isSorted()
        .doesNotHaveDuplicates();
  }

  boolean isKept(Acknowledgement answer) {
    return findPlan(answer.id()) != null;
  }

  boolean isActive(Acknowledgement answer) {
    return activePlansById.containsKey(answer.id());
  }

  List<PlanId> listIdsInDoubt() {
    return report.inDoubt().stream().map(SalvageReport.PlanInDoubt::id).toList();
  }

  List<PlanId> listWithdrawnIds() {
    return report.withdrawals().stream().map(SalvageReport.Withdrawal::id).toList();
  }

  Configuration getConfiguration() {
    return new Configuration(
        plansById.values().stream()
            .filter(DecidedPlan::isAdmittedChange)
            .map(Configuration.Version::of)
            .toList());
  }

  boolean isDamaged(long cell) {
    return getConfiguration().getDamagedZones().containsZone(Zones.getCellZone(cell));
  }

  /** Returns what {@code verify} finds in the listing of the plans that match {@code filter}. */
  Findings verifyListing(Predicate<DecidedPlan> filter) {
    PositionInterval salvaged =
        new PositionInterval(Positions.parsePosition("cut", report.cut()), backup.getThrough());
    ClusterRecord record =
        new ClusterRecord(
            plansById.values().stream().filter(filter).toList(), Map.of(), List.of(salvaged));
    return HistoryVerifier.verifyHistory(backup.getAirspace(), List.of(), record, Duration.ZERO);
  }

  void requireKept(List<DecidedPlan> storedPlans) {
    for (DecidedPlan stored : storedPlans) {
      assertThat(findPlan(stored.getId()))
          .as("stored plan %s", stored.getId())
          .extracting(DecidedPlan::position, DecidedPlan::verdict)
          .containsExactly(stored.position(), stored.verdict());
    }
  }

  /**
   * A kept plan has the verdict that clients saw, and a missing one is reported, by itself or by
   * its partitions.
   */
  void checkAnswers(History history, long disasterMicros) {
    // The simulated cluster may run on. Only a salvage with a quorum relies on its end.
    boolean reliesOnFence =
        report.partitions().stream().anyMatch(SalvageReport.Partition::complete);
    for (History.Exchange<Submission, Acknowledgement> exchange : history.getSubmissions()) {
      Acknowledgement answer = exchange.result;
      boolean isLate = exchange.receiveMicros > disasterMicros;
      if (answer == null || (isLate && reliesOnFence)) {
        continue;
      }
      DecidedPlan kept = findPlan(answer.id());
      if (kept == null && !isLate) {
        checkLoss(exchange.request, answer);
      } else if (kept != null && answer.verdict() != null) {
        assertThat(kept.verdict()).as("the verdict of %s", answer.id()).isEqualTo(answer.verdict());
        assertThat(kept.position() == answer.position() || listIdsInDoubt().contains(answer.id()))
            .isTrue();
      }
    }
  }

  /** The serial rule holds through the cut, and the live plans fit together. */
  void checkRules() {
    SerialRule prefix = new SerialRule(backup.getAirspace());
    SerialRule end = new SerialRule(backup.getAirspace());
    for (DecidedPlan plan : plansById.values()) {
      if (plan.position() <= Positions.parsePosition("cut", report.cut()) && stubsById.isEmpty()) {
        assertThat(prefix.applyPlan(plan.plan(), plan.position())).isEqualTo(plan.verdict());
      }
      if (plan.isAdmittedChange()) {
        assertThat(end.applyPlan(plan.plan(), plan.position())).isEqualTo(Verdict.ADMITTED);
      }
    }
    long position = backup.getThrough();

    for (Map.Entry<PlanId, Plan> entry : activePlansById.entrySet()) {
      Plan plan = entry.getValue();
      List<Constraint> constraints =
          plan.constraints().stream()
              .filter(constraint -> !(constraint instanceof Constraint.Freeze))
              .toList();
      if (isLive(plan)) {
        assertThat(
                end.applyPlan(
                    entry.getKey(),
                    plan.withEffects(plan.reservations(), constraints, List.of()),
                    position++))
            .as("active plan %s", plan)
            .isEqualTo(Verdict.ADMITTED);
      }
    }
  }

  private boolean isLive(Plan plan) {
    return plan.findEnclosingWindow() instanceof Window window
        && window.getEndSeconds()
            >= TimeUnit.MICROSECONDS.toSeconds(Positions.getMicros(backup.getThrough()))
                - PlanValidator.MAX_PAST_SECONDS;
  }

  private void checkLoss(Submission submission, Acknowledgement answer) {
    long position = answer.verdict() == null ? answer.session() : answer.position();
    assertThat(position)
        .as("missing plan %s", answer.id())
        .isGreaterThan(Positions.parsePosition("cut", report.cut()));
    if (Verdict.ADMITTED.equals(answer.verdict())) {
      for (PlanId id : submission.encodedPlan().decodePlan().replaces()) {
        if (activePlansById.get(id) instanceof Plan target && isLive(target)) {
          assertThat(report.possiblyReplaced().get(target.operator()))
              .as("the active targets of the missing plan %s", answer.id())
              .contains(id);
        }
      }
    }
    if (!answer.id().isChange()) {
      assertThat(IntStream.of(submission.zones()))
          .allMatch(getConfiguration().getDamagedZones()::containsZone);
    }
    if (!listIdsInDoubt().contains(answer.id())) {
      for (int index : report.shardMap().listPartitions(submission.zones())) {
        SalvageReport.Partition partition = report.partitions().get(index);
        assertThat(
                !partition.complete()
                    && position
                        > Positions.parsePosition("known_through", partition.knownThrough()))
            .as(
                "%s reports the loss of %s at %s",
                partition, answer.id(), Positions.formatPosition(position))
            .isTrue();
      }
    }
  }

  List<DecidedPlan> listPlans() {
    return List.copyOf(plansById.values());
  }

  /** Returns the plans that the old cluster has decided. */
  List<DecidedPlan> listStoredPlans() {
    return listPlans().stream().filter(plan -> plan.position() <= getLastStoredPosition()).toList();
  }

  /** Returns the position above which the salvage has filed its own plans. */
  long getLastStoredPosition() {
    return Objects.requireNonNull(Objects.requireNonNull(backup.findLoss()).state()).lastPosition();
  }

  @Nullable DecidedPlan findPlan(PlanId id) {
    return plansById.getOrDefault(id, stubsById.get(id));
  }

  private void addPlan(DecidedPlan decided) {
    assertThat(plansById.put(decided.getId(), decided)).isNull();
    if (decided.verdict().status() == Status.ADMITTED) {
      Plan plan = decided.plan().decodePlan();
      plan.replaces().forEach(activePlansById::remove);
      activePlansById.put(decided.getId(), plan);
    }
  }
}
