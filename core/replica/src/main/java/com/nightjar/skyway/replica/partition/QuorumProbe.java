package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.message.PartitionMessage;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.peer.Urgency;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;

/**
 * Finds a position that covers every plan that the shard acknowledged before a request. Such a plan
 * is in the log or store of a majority, so the highest position of any majority of voters covers
 * it. It uses no clock for that. See journal/latest-reads.md.
 */
final class QuorumProbe {
  /** Requests within this interval share a round. */
  private static final long MIN_ROUND_INTERVAL_MICROS = 5_000;

  private static final long RESEND_INTERVAL_MICROS = 200_000;
  private static final long TIMEOUT_MICROS = 2_000_000;
  private static final int MAX_REQUEST_COUNT = 10_000;

  /**
   * A request counts only the reports for {@code firstRound} or a later one, which start after it.
   */
  private record Request(
      long firstRound, long startMicros, ResponseHandler<ReadResult<Long>> handler) {}

  private final ReplicaConfig config;
  private final int partition;
  private final PartitionHealth health;
  private final Outbox outbox;
  private final LongSupplier getOwnPosition;
  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private final long[] reportedRoundByRegion;

  /**
   * Messages carry a round plus this random offset, so that a report to an earlier process matches
   * none.
   */
  private final long roundOffset;

  private long round;
  private long roundStartMicros;
  private long highestPosition;

  QuorumProbe(
      ReplicaConfig config,
      int partition,
      PartitionHealth health,
      Outbox outbox,
      LongSupplier getOwnPosition) {
    this.config = config;
    this.partition = partition;
    this.health = health;
    this.outbox = outbox;
    this.getOwnPosition = getOwnPosition;
    reportedRoundByRegion = new long[config.getRegionCount()];
    roundOffset = new SplittableRandom(config.startNonce()).nextLong();
  }

  /** A predecessor has acknowledged plans up to {@code startPosition}. */
  void addRequest(long startPosition, ResponseHandler<ReadResult<Long>> handler) {
    highestPosition = Math.max(highestPosition, startPosition);
    if (requests.size() < MAX_REQUEST_COUNT) {
      requests.add(new Request(round + 1, health.getMonotonicMicros(), handler));
    } else {
      handler.onError(
          new RequestException(
              ErrorCode.OVERLOADED, MAX_REQUEST_COUNT + " reads wait for a majority"));
    }
  }

  void answerRequest(int senderNode, PartitionMessage.PositionRequest request) {
    if (isVoter()) {
      outbox.sendToPartition(
          senderNode,
          partition,
          new PartitionMessage.PositionReport(request.round(), getOwnPosition.getAsLong()),
          Urgency.NEXT_POLL);
    }
  }

  void receiveReport(int senderNode, PartitionMessage.PositionReport report) {
    addReport(
        config.topology().getRegion(senderNode), report.round() - roundOffset, report.position());
  }

  void runTimers(long nowMicros) {
    while (!requests.isEmpty()
        && (health.hasLongOutage()
            || nowMicros - requests.getFirst().startMicros() > TIMEOUT_MICROS)) {
      requests
          .removeFirst()
          .handler()
          .onError(
              new RequestException(
                  ErrorCode.UNAVAILABLE,
                  "no majority of shard %d confirmed the latest position"
                      .formatted(config.getShard())));
    }
    if (requests.isEmpty()) {
      return;
    }
    if (nowMicros - roundStartMicros
        >= (requests.getLast().firstRound() > round
            ? MIN_ROUND_INTERVAL_MICROS
            : RESEND_INTERVAL_MICROS)) {
      round++;
      roundStartMicros = nowMicros;
      outbox.sendToReplicas(partition, new PartitionMessage.PositionRequest(round + roundOffset));
      if (isVoter()) {
        addReport(config.getRegion(), round, getOwnPosition.getAsLong());
      }
    }
  }

  private void addReport(int region, long reportedRound, long position) {
    if (reportedRound <= reportedRoundByRegion[region] || reportedRound > round) {
      return;
    }
    reportedRoundByRegion[region] = reportedRound;
    highestPosition = Math.max(highestPosition, position);
    long[] rounds = reportedRoundByRegion.clone();
    Arrays.sort(rounds);
    long majorityRound = rounds[(rounds.length - 1) / 2];
    while (!requests.isEmpty() && requests.getFirst().firstRound() <= majorityRound) {
      requests
          .removeFirst()
          .handler()
          .onResult(new ReadResult<>(Positions.ORIGIN, highestPosition));
    }
  }

  /** A member that is recovering may have lost entries that it voted for. */
  private boolean isVoter() {
    return health.isServing() && health.getReport().replication().isVoting();
  }
}
