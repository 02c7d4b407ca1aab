package com.nightjar.skyway.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.FeedEvent;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.http.TestServer;
import com.nightjar.skyway.server.read.ListingReplica;
import com.nightjar.skyway.server.request.ReadScheduler;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.security.Caller;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Replays of one account, from a replica without plans. */
class FeedServiceTest {
  private static final long LAST_POSITION = 1000;

  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
  private final ReadScheduler scheduler = new ReadScheduler(thread, System::nanoTime, () -> 0);
  private final FeedService service =
      new FeedService(
          () -> TestServer.AIRSPACE,
          new ReplicaCalls(new ListingReplica(this::answerListing), TestServer.AIRSPACE, scheduler),
          scheduler,
          _ -> thread,
          () -> new Lineage(new UUID(0, 0), List.of()));
  private final List<Long> replayedPositions = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> storeResponse = new CompletableFuture<>();

  @AfterEach
  void stopThread() {
    thread.shutdownNow();
  }

  @Test
  void reportsProgressOfQueuedReplaysAndSkipsClosedOnes() {
    List<FeedService.Subscription> subscriptions =
        List.of(openSubscription(1), openSubscription(2), openSubscription(3));
    for (int index = 0; index < 2; index++) {
      assertThat(readPosition(subscriptions.get(index))).isEqualTo(index + 1);
    }
    subscriptions.get(1).close();
    storeResponse.complete(true);

    assertThat(readPosition(subscriptions.get(2))).isEqualTo(LAST_POSITION);
    assertThat(replayedPositions).containsExactly(1L, 3L);
  }

  private FeedService.Subscription openSubscription(long after) {
    RequestContext context =
        new RequestContext(Caller.UNRESTRICTED, Positions.ORIGIN, thread, System.nanoTime());
    FeedService.Subscription subscription =
        service.openSubscription(context, Positions.formatPosition(after)).join();
    assertThat(readPosition(subscription)).isEqualTo(after);
    return subscription;
  }

  private static long readPosition(FeedService.Subscription subscription) {
    FeedEvent event = subscription.readEvents(List::getLast, _ -> 0).join();
    return Positions.parsePosition("position", event.position());
  }

  private void answerListing(Query.Listing listing, ResponseHandler<ReadResult<PlanPage>> handler) {
    Runnable answer =
        () ->
            handler.onResult(
                new ReadResult<>(LAST_POSITION, new PlanPage(List.of(), LAST_POSITION)));
    if (listing.limit() == 0 || listing.after() == LAST_POSITION) {
      answer.run();
    } else {
      replayedPositions.add(listing.after());
      var _ = storeResponse.thenRun(answer);
    }
  }
}
