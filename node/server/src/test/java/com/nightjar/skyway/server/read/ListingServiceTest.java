package com.nightjar.skyway.server.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.server.http.TestServer;
import com.nightjar.skyway.server.request.ReadScheduler;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.security.Caller;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;

/** Pages that the replica ends before their limit. The plan at index N has position N + 1. */
class ListingServiceTest {
  private static final EncodedPlan PLAN =
      PlanCodec.encodePlan(TestServer.createFlight("acme", "a", 1), TestServer.AIRSPACE);
  private static final int STEP_PLAN_COUNT = 10;

  private final List<PlanRecord> records = new ArrayList<>();

  @Test
  void fillsPageFromSeveralSteps() {
    addPlans(PLAN, Verdict.ADMITTED, 25);

    assertThat(listPlans(100, false).plans())
        .extracting(ListedPlan::position)
        .hasSize(25)
        .isSorted();
    assertThat(listPlans(100, false).nextAfter()).isNull();
    assertThat(listPlans(15, false).plans()).hasSize(15);
    assertThat(listPlans(15, false).nextAfter()).isEqualTo(Positions.formatPosition(15));
  }

  @Test
  void endsPageOfLargePlansOnlyIfItIncludesThem() {
    addPlans(
        new EncodedPlan(PLAN.id(), Arrays.copyOf(PLAN.content(), 1 << 20)), Verdict.ADMITTED, 100);

    assertThat(listPlans(100, true).nextAfter()).isEqualTo(Positions.formatPosition(2));
    assertThat(listPlans(100, false).plans())
        .hasSize(100)
        .allMatch(plan -> plan.reference().equals("a"));
  }

  @Test
  void refusesPageWhoseCoresAreTooLarge() {
    addPlans(
        PLAN,
        Verdict.createExcluded(
            Conflict.createNoise(0, TestServer.CELL, Collections.nCopies(20_000, PLAN.id()))),
        100);

    assertThatThrownBy(() -> listPlans(100, false)).hasMessageContaining("limit is 100");
  }

  private ListingAnswer listPlans(int limit, boolean includesPlan) {
    ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    try {
      ReplicaCalls calls =
          new ReplicaCalls(
              new ListingReplica(this::answerListing),
              TestServer.AIRSPACE,
              new ReadScheduler(thread, System::nanoTime, () -> 0));
      return new ListingService(() -> TestServer.AIRSPACE, calls)
          .listPlans(
              new RequestContext(Caller.UNRESTRICTED, 0, thread, System.nanoTime()),
              new PageRequest(0, limit),
              new ListRequest(null, null, false, null, null, null),
              includesPlan)
          .join();
    } finally {
      thread.shutdownNow();
    }
  }

  private void addPlans(EncodedPlan plan, Verdict verdict, int count) {
    for (int index = 0; index < count; index++) {
      records.add(
          new PlanRecord(new DecidedPlan(plan, records.size() + 1, verdict, Evidence.EMPTY), null));
    }
  }

  private void answerListing(Query.Listing listing, ResponseHandler<ReadResult<PlanPage>> handler) {
    int end =
        Math.min(
            records.size(), (int) listing.after() + Math.min(listing.limit(), STEP_PLAN_COUNT));
    handler.onResult(
        new ReadResult<>(
            records.size(), new PlanPage(records.subList((int) listing.after(), end), end)));
  }
}
