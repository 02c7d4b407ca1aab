package com.nightjar.skyway.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.AirspaceJson;
import com.nightjar.skyway.api.AlternativesAnswer;
import com.nightjar.skyway.api.AnswerJson;
import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.CheckAnswer;
import com.nightjar.skyway.api.ClearanceAnswer;
import com.nightjar.skyway.api.ClusterAnswer;
import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.api.FlightAnswer;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.OccupancyAnswer;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.PlanWriter;
import com.nightjar.skyway.api.RecoveryAnswer;
import com.nightjar.skyway.api.RecoveryStatement;
import com.nightjar.skyway.api.ReviewAnswer;
import com.nightjar.skyway.api.Rfc3339;
import com.nightjar.skyway.api.StateAnswer;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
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
        caller.listAreaEndpoints(cells, window),
        target,
        new AreaRequest(cells, window).formatArea(),
        Consistency.DEFAULT);
  }

  List<ListedPlan> readPages(
      List<URI> endpoints, String target, byte @Nullable [] body, Consistency defaultConsistency) {
    List<ListedPlan> plans = new ArrayList<>();
    String after = null;
    do {
      ListingAnswer page =
          caller.sendRead(
              endpoints,
              caller.createReadTarget(target, defaultConsistency,
                  "after",
                  after,
                  "limit",
                  PAGE_SIZE),
              body,
              ListingAnswer.class);
      plans.addAll(page.plans());
      after = page.nextAfter();
    } while (after != null);
    return observePlans(plans);
  }

  /** Adds listed plans to the session, so that any node finds them when a plan replaces them. */
  List<ListedPlan> observePlans(List<ListedPlan> plans) {
    if (!plans.isEmpty()) {
      session.advanceToken(plans.getLast().position());
    }
    return plans;
  }

}
