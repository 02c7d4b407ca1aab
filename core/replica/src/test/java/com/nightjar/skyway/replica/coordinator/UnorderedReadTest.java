package com.nightjar.skyway.replica.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.message.PartitionRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Partition 0 is 120 s behind partition 1, and partition 2 is 10 ms ahead of it. */
final class UnorderedReadTest implements PartitionService {
  private static final List<Long> POSITIONS =
      Stream.of(80_000_000, 200_000_000, 200_010_000)
          .map(micros -> Positions.createPosition(micros, 0))
          .toList();

  private final List<Long> readPositions = new ArrayList<>();

  @Test
  void readsAbovePartitionWhoseClocksAreBehind() {
    CompletableFuture<ReadResult<PlanPage>> result = new CompletableFuture<>();

    new UnorderedRead(
            this,
            Positions.ORIGIN,
            ResponseHandlers.createHandler(result::complete, result::completeExceptionally))
        .readPage(new Query.Listing(Positions.ORIGIN, 10), new int[] {0, 1, 2});

    assertThat(readPositions).containsExactly(POSITIONS.get(0), POSITIONS.get(1), POSITIONS.get(1));
    assertThat(result.resultNow().value().completeThrough()).isEqualTo(POSITIONS.get(1));
  }

  @Override
  @SuppressWarnings("unchecked") // Each result has the type argument of its request.
  public <T> void callPartition(
      int partition, PartitionRequest<T> request, ResponseHandler<T> handler) {
    if (request.equals(QueryRouter.PROGRESS_PROBE)) {
      handler.onResult((T) new ReadResult<>(POSITIONS.get(partition), POSITIONS.get(partition)));
    } else {
      long position = ((PartitionRequest.Read<?>) request).bound().position();
      readPositions.add(position);
      handler.onResult((T) new ReadResult<>(position, new PlanPage(List.of(), position)));
    }
  }
}
