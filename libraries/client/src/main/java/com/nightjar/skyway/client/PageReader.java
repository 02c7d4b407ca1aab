package com.nightjar.skyway.client;

import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads all pages of a listing. */
final class PageReader {
  private static final int PAGE_SIZE = 1000;

  private final ClusterCaller caller;
  private final Session session;

  PageReader(ClusterCaller caller, Session session) {
    this.caller = caller;
    this.session = session;
  }

  List<ListedPlan> listAreaPlans(String target, CellSet cells, Window window) {
    return readPages(
        caller.findAreaDestination(cells, window),
        target,
        new AreaRequest(cells, window).formatArea(),
        Consistency.DEFAULT);
  }

  List<ListedPlan> readPages(
      Destination destination,
      String target,
      byte @Nullable [] body,
      Consistency defaultConsistency) {
    return readAllPages(
        session::observePosition,
        after ->
            caller.sendRead(
                destination,
                caller.createReadTarget(
                    target, defaultConsistency, "after", after, "limit", PAGE_SIZE),
                body,
                ListingAnswer.class));
  }

  /** Reads a listing from a node's own state, however old that is. */
  List<ListedPlan> readLocalPages(String target) {
    return readAllPages(
        session::adoptPosition,
        after ->
            caller.sendSingleRoundRead(
                ApiRequest.createTarget(
                    target, "consistency", "local", "after", after, "limit", PAGE_SIZE),
                ListingAnswer.class));
  }

  private List<ListedPlan> readAllPages(
      BiConsumer<String, LayoutCache> coverPosition,
      Function<@Nullable String, ListingAnswer> readPageAfter) {
    List<ListedPlan> plans = new ArrayList<>();
    String after = null;
    do {
      ListingAnswer page = readPageAfter.apply(after);
      plans.addAll(page.plans());
      after = page.nextAfter();
    } while (after != null);
    // With the session, any node finds the listed plans when a plan replaces them.
    if (!plans.isEmpty()) {
      coverPosition.accept(plans.getLast().position(), caller.getLayout());
    }
    return plans;
  }
}
