package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.message.PartitionRequest;
import com.nightjar.skyway.replica.message.QueryCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One listing in the mode {@link ReadBound.Mode#UNORDERED}. */
final class UnorderedRead {
  /** A partition that is further behind, as with slow clocks, does not hold back the others. */
  private static final long MAX_LAG = Positions.createPosition(2_000_000, 0);

  private final PartitionService calls;
  private final long minPosition;
  private final ResponseHandler<ReadResult<PlanPage>> handler;
  private final Map<Integer, ReadResult<Long>> probeByPartition = new TreeMap<>();
  private boolean isStale;

  UnorderedRead(
      PartitionService calls, long minPosition, ResponseHandler<ReadResult<PlanPage>> handler) {
    this.calls = calls;
    this.minPosition = minPosition;
    this.handler = handler;
  }

  void readPage(Query.Listing listing, int[] partitions) {
    ResponseHandler<Integer> joiningHandler =
        ResponseHandlers.createJoiningHandler(
            partitions.length, _ -> readPartitions(listing), handler::onError);
    for (int partition : partitions) {
      calls.callPartition(
          partition,
          QueryRouter.PROGRESS_PROBE,
          ResponseHandlers.createHandler(
              probe -> {
                probeByPartition.put(partition, probe);
                if (probe.isStale()) {
                  tolerateOutage(partition, joiningHandler);
                } else {
                  joiningHandler.onResult(partition);
                }
              },
              error -> {
                if (minPosition == Positions.ORIGIN) {
                  tolerateOutage(partition, joiningHandler);
                } else {
                  joiningHandler.onError(error);
                }
              }));
    }
  }

  /** Leaves the read to another region if only this node lacks {@code partition}. */
  private void tolerateOutage(int partition, ResponseHandler<Integer> joiningHandler) {
    isStale = true;
    if (calls.isReachedOnlyByPeers(partition)) {
      joiningHandler.onError(
          new RequestException(
              ErrorCode.UNAVAILABLE,
              "the node is cut off from partition %d, which other regions reach; ask another region"
                  .formatted(partition)));
    } else {
      joiningHandler.onResult(partition);
    }
  }

  private void readPartitions(Query.Listing listing) {
    if (probeByPartition.isEmpty()) {
      handler.onResult(
          new ReadResult<>(
              minPosition, new PlanPage(List.of(), minPosition), /* isStale= */ true, 0));
      return;
    }
    long position = Math.max(minPosition, choosePosition());
    ResponseHandler<ReadResult<PlanPage>> joiningHandler =
        ResponseHandlers.createJoiningHandler(
            probeByPartition.size(),
            results -> handler.onResult(QueryCodec.getResultType(listing).mergeResults(results)),
            handler::onError);
    Query<PlanPage> part = QueryRouter.divideQuery(listing, probeByPartition.size());
    probeByPartition.forEach((partition, probe) -> {
      long ownPosition = Math.clamp(probe.value(), minPosition, position);
      calls.callPartition(
          partition,
          new PartitionRequest.Read<>(part, new ReadBound(ownPosition, ReadBound.Mode.UNORDERED)),
          ResponseHandlers.createHandler(
              result -> joiningHandler.onResult(extendPage(result, position, listing.until())),
              joiningHandler::onError));
    });
  }

  /**
   * Returns the lowest append position that has a majority and does not lag, or else the highest of
   * all.
   */
  private long choosePosition() {
    long[] positions =
        probeByPartition.values().stream()
            .filter(probe -> !probe.isStale())
            .mapToLong(ReadResult::value)
            .sorted()
            .toArray();
    return Arrays.stream(positions)
        .filter(position -> position >= positions[positions.length - 1] - MAX_LAG)
        .findFirst()
        .orElseGet(() ->
            probeByPartition.values().stream().mapToLong(ReadResult::value).max().orElseThrow());
  }

  /** The end of a stale or lagging partition's store must not end the other partitions' pages. */
  private ReadResult<PlanPage> extendPage(ReadResult<PlanPage> result, long position, long until) {
    PlanPage page = result.value();
    return new ReadResult<>(
        position,
        page.completeThrough() < result.through()
            ? page
            : new PlanPage(page.records(), Math.min(position, until)),
        isStale,
        result.costMicros());
  }
}
