package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.engine.Engine;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.HandoverAnnouncement;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.Generation;
import com.nightjar.skyway.replica.GenerationStatus;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.history.WaitingReads;
import com.nightjar.skyway.replica.message.AttemptKey;
import com.nightjar.skyway.replica.message.PartitionRequest;
import com.nightjar.skyway.replica.status.GenerationRange;
import com.nightjar.skyway.replica.status.StatusRegistry;
import java.util.TreeSet;

/**
 * Keeps a partition within the positions of its generation, by withholding watermarks and commits.
 * Either may always be late, so the engine needs no rule of its own. See docs/protocol.md.
 */
final class GenerationGate {
  private final Generation generation;
  private final int streamCount;
  private final Engine engine;
  private final PartitionHealth health;
  private final StatusRegistry registry;
  private final WaitingReads waitingRequests;

  /** The attempts that may end this generation, until the configuration has their outcome. */
  private final TreeSet<AttemptKey> handoverAttempts = new TreeSet<>();

  /** The attempts that announce a handover, likewise. */
  private final TreeSet<AttemptKey> announcementAttempts = new TreeSet<>();

  /** The lowest position of an open announcement in the configuration, or none. */
  private long announcedPosition = GenerationStatus.UNKNOWN_POSITION;

  private Configuration configuration = Configuration.INITIAL;
  private GenerationRange range;

  /** The lowest end position that a known attempt allows, or none. */
  private long minEndPosition = GenerationStatus.UNKNOWN_POSITION;

  /** The highest watermark that the engine may get. */
  private long maxWatermark = Positions.ORIGIN;

  GenerationGate(
      ReplicaConfig config, Engine engine, PartitionHealth health, StatusRegistry registry) {
    generation = config.generation();
    streamCount = config.getRegionCount();
    this.engine = engine;
    this.health = health;
    this.registry = registry;
    range = GenerationRange.createInitial(generation);
    waitingRequests = new WaitingReads(health::getMonotonicMicros, health::hasLongOutage);
  }

  GenerationRange getRange() {
    return range;
  }

  /** Returns whether every plan of the generation is decided here. */
  boolean hasEnded() {
    return engine.getAppliedPosition() >= range.endPosition();
  }

  /** Returns whether the partition still lacks some of the predecessor's history. */
  boolean isCopying() {
    return engine.getAppendPosition() < range.startPosition();
  }

  void addAttempt(long position, EncodedPlan plan) {
    if (LayoutEdit.mayEndGeneration(plan, generation.id())) {
      handoverAttempts.add(new AttemptKey(position, plan.id()));
      minEndPosition = Math.min(minEndPosition, position + LayoutEdit.HANDOVER_DELAY);
      maxWatermark = Math.min(maxWatermark, minEndPosition);
    } else if (HandoverAnnouncement.isAnnouncement(plan, generation.id())) {
      announcementAttempts.add(new AttemptKey(position, plan.id()));
    }
  }

  /** The configuration lacks a stored change while a lower one is deferred. */
  void addStoredPlan(DecidedPlan plan) {
    addAttempt(plan.position(), plan.plan());
  }

  void advanceWatermark(int stream, long position) {
    engine.advanceWatermark(stream, Math.min(position, maxWatermark));
  }

  /**
   * Returns the highest position that is certainly not above the generation's end. A handover that
   * this partition has not seen lies above its closed position, and so does an unseen announcement.
   */
  long getMaxCommitPosition() {
    long closedPosition = Math.max(health.getLowestWatermark(), engine.getAppendPosition());
    long minAnnouncedPosition = Math.min(closedPosition, announcedPosition);
    if (!announcementAttempts.isEmpty()) {
      minAnnouncedPosition =
          Math.min(minAnnouncedPosition, announcementAttempts.first().position());
    }
    long minHandoverPosition =
        Math.max(closedPosition, minAnnouncedPosition + HandoverAnnouncement.LEAD);
    return Math.min(minEndPosition, minHandoverPosition + LayoutEdit.HANDOVER_DELAY);
  }

  /** Returns whether stamping {@code plan} now could void a commit that a node has acted on. */
  boolean isPrematureHandover(EncodedPlan plan) {
    return HandoverAnnouncement.isPrematureHandover(
        plan, configuration, engine.getAppendPosition());
  }

  /** Returns a position above the end if a successor may acknowledge plans, or else the origin. */
  long findSuccessorPosition() {
    return minEndPosition == GenerationStatus.UNKNOWN_POSITION
        ? Positions.ORIGIN
        : minEndPosition + 1;
  }

  /**
   * Returns whether {@code request} waits for the start position or for the end of the copy. An
   * expired plan does, because the predecessor may have another service time and still save it.
   */
  boolean mustWait(PartitionRequest<?> request) {
    return !range.hasKnownStart()
        || (isCopying()
            && health.isServing()
            && (!health.isHealthy()
                || (request instanceof PartitionRequest.Submit submit
                    && health.isExpired(submit.expiryMicros()))));
  }

  /** Runs {@code start} once {@code request} need not wait, or fails it after a timeout. */
  void waitForStart(PartitionRequest<?> request, Runnable start, ResponseHandler<?> handler) {
    waitingRequests.startRead(
        () -> mustWait(request) ? null : start,
        ResponseHandlers.<Runnable>createHandler(
            Runnable::run,
            _ -> handler.onError(NodeStatus.createNotServingError("its layout is not in effect"))),
        health.getMonotonicMicros());
  }

  void runTimers(long nowMicros) {
    waitingRequests.retryReads(nowMicros);
  }

  /** Follows the engine's progress, and returns whether the engine got withheld watermarks. */
  boolean updateBounds() {
    if (engine.getConfiguration().getVersion() != configuration.getVersion()) {
      configuration = engine.getConfiguration();
      range = GenerationRange.findRange(generation, configuration);
      announcedPosition =
          HandoverAnnouncement.findOpenPositions(configuration, generation.id()).values().stream()
              .reduce(GenerationStatus.UNKNOWN_POSITION, Math::min);
      registry.publishGenerationRange(range);
      if (range.isAbandoned()) {
        health.stopServing("its layout change was abandoned");
      }
    }
    removeAppliedAttempts(handoverAttempts);
    removeAppliedAttempts(announcementAttempts);
    minEndPosition =
        handoverAttempts.isEmpty()
            ? range.endPosition()
            : Math.min(
                range.endPosition(),
                handoverAttempts.first().position() + LayoutEdit.HANDOVER_DELAY);
    health.setCopiedPosition(isCopying() ? engine.getAppendPosition() : Long.MAX_VALUE);
    long previousWatermark = maxWatermark;
    maxWatermark = isCopying() ? Positions.ORIGIN : minEndPosition;
    if (maxWatermark <= previousWatermark) {
      return false;
    }
    for (int stream = 0; stream < streamCount; stream++) {
      advanceWatermark(stream, health.getWatermark(stream));
    }
    return true;
  }

  private void removeAppliedAttempts(TreeSet<AttemptKey> attempts) {
    while (!attempts.isEmpty() && attempts.first().position() <= engine.getAppliedPosition()) {
      attempts.removeFirst();
    }
  }
}
