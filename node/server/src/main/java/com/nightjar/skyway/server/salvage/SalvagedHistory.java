package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ArchivePlanner;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RetentionEdit;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.maintenance.DigestCheck;
import com.nightjar.skyway.server.maintenance.History;
import com.nightjar.skyway.storage.StoreBase;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The stored plans, merged with those that the salvage has decided or filed. */
final class SalvagedHistory implements History {
  private final Survivors survivors;
  private final Airspace airspace;
  private final Loss loss;
  private final long clockOffsetMicros;
  private final Consumer<String> progress;
  private final List<DecidedPlan> addedPlans;
  private StoreBase base;
  private long lastPosition;

  SalvagedHistory(
      Survivors survivors,
      Reconstruction reconstruction,
      Airspace airspace,
      Loss loss,
      Consumer<String> progress)
      throws IOException {
    this.survivors = survivors;
    this.airspace = airspace;
    this.loss = loss;
    this.progress = progress;
    base = StoreBase.of(reconstruction.plans.createConfiguration().getArchive());
    addedPlans = new ArrayList<>(reconstruction.replayedPlans);
    addedPlans.addAll(reconstruction.plans.listPlaceholders());
    addedPlans.sort(Comparator.comparingLong(DecidedPlan::position));
    lastPosition = reconstruction.getLastPosition();
    clockOffsetMicros = reconstruction.getClockOffsetMicros();
  }

  /** Admits {@code plan} above all others, and returns its position. */
  long admitPlan(EncodedPlan plan) {
    Evidence evidence = createEvidence(lastPosition);
    lastPosition = getThrough();
    addedPlans.add(
        new DecidedPlan(
            new EncodedPlan(plan.id(), plan.content(), clockOffsetMicros),
            lastPosition,
            Verdict.ADMITTED,
            evidence));
    return lastPosition;
  }

  /**
   * Returns whether {@code plan} has the position and the evidence that {@link #admitPlan} gives.
   */
  static boolean mayBeFiledBySalvage(DecidedPlan plan) {
    long frontier = plan.evidence().frontier();
    return plan.position() == getNextPosition(frontier)
        && plan.evidence().equals(createEvidence(frontier));
  }

  private static Evidence createEvidence(long frontier) {
    return new Evidence(Evidence.Path.RESIDUE, frontier, 0);
  }

  private static long getNextPosition(long position) {
    return Positions.createPosition(Positions.getMicros(position) + 1, 0);
  }

  /**
   * Returns the edit after which the archive keeps the needed plans that survive, or null if it
   * does so already. An edit must extend the archive, so this one adds one position.
   */
  @Nullable RetentionEdit findArchiveRepair() throws IOException {
    ArchivedRange range = base.range();
    long through = range.through() + 1;
    Set<Long> neededPositions = new HashSet<>(range.keptPositions());
    neededPositions.add(through);
    Set<PlanId> keptIds = new HashSet<>();
    List<Long> keptPositions = new ArrayList<>();
    DigestCheck check = new DigestCheck(_ -> {}, base);
    visitPlans(plan -> {
      if (plan.position() <= through
          && (neededPositions.contains(plan.position())
              || ArchivePlanner.isNeeded(
                  plan.getId(), plan.plan().decodePlan(), range.cutoffSeconds(), keptIds))) {
        keptIds.add(plan.getId());
        keptPositions.add(plan.position());
        check.visitPlan(plan);
      }
    });
    return keptPositions.equals(range.keptPositions())
        ? null
        : RetentionEdit.of(
            range,
            new ArchivedRange(through, range.cutoffSeconds(), keptPositions),
            check.getSummary());
  }

  /** Follows the admission of {@code edit} at {@code position}. */
  void extendArchive(RetentionEdit edit, long position) {
    base = new StoreBase(edit.applyTo(base.range()), position, edit.parseSummary());
  }

  /** Visits the plans above {@code after} that a store or backup has. */
  void scanStoredPlans(long after, Visitor visitor) throws IOException {
    survivors.merger.scanPlans(after, new ProgressVisitor("read", progress, visitor));
  }

  @Override
  public Airspace getAirspace() {
    return airspace;
  }

  /** It exceeds every plan's position, which therefore lies inside the lost range. */
  @Override
  public long getThrough() {
    return getNextPosition(lastPosition);
  }

  @Override
  public StoreBase getBase() {
    return base;
  }

  @Override
  public Lineage findLineage() throws IOException {
    return survivors.findLineage(this);
  }

  @Override
  public Loss findLoss() {
    return loss;
  }

  /**
   * A later copy of a stub overwrites an earlier one, and an old source may lack the replacement.
   */
  @Override
  public void scanStubs(RecordVisitor visitor) throws IOException {
    for (boolean hasReplacement : List.of(false, true)) {
      for (PlanSource source : survivors.sources) {
        source.scanStubs(
            base.range(),
            stub -> {
              if ((stub.replacement() != null) == hasReplacement) {
                visitor.visitRecord(stub);
              }
            });
      }
    }
  }

  @Override
  public StateSummary scanPlans(Visitor visitor) throws IOException {
    DigestCheck check = new DigestCheck(new ProgressVisitor("wrote", progress, visitor), base);
    visitPlans(check);
    return check.requireKeptPlans("the inputs");
  }

  private void visitPlans(Visitor visitor) throws IOException {
    Deque<DecidedPlan> remainingPlans = new ArrayDeque<>(addedPlans);
    survivors.merger.scanPlans(
        Positions.ORIGIN,
        plan -> {
          while (!remainingPlans.isEmpty()
              && remainingPlans.getFirst().position() < plan.position()) {
            visitor.visitPlan(remainingPlans.removeFirst());
          }
          visitor.visitPlan(plan);
        });
    for (DecidedPlan plan : remainingPlans) {
      visitor.visitPlan(plan);
    }
  }
}
