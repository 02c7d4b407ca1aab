package com.nightjar.skyway.client;

import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanWriter;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Steering;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import java.net.http.HttpResponse;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sends a request with the session to the node of its shard, and parses the answer. */
final class ClusterCaller {
  private final Consistency configuredConsistency;
  private final boolean isResending;
  private final RequestSender sender;
  private final LayoutCache layout;
  private final Session session;

  ClusterCaller(ClientConfig config, RequestSender sender, LayoutCache layout, Session session) {
    configuredConsistency = config.consistency();
    isResending = config.isResending();
    this.sender = sender;
    this.layout = layout;
    this.session = session;
  }

  PlanId computePlanId(Plan plan) {
    Airspace airspace = layout.getAirspace(plan);
    PlanValidator.validatePlan(plan, airspace);
    return PlanCodec.encodePlan(plan, airspace).id();
  }

  /**
   * Returns the route of a request that files valid {@code plans}, the first of which has {@code
   * id}.
   */
  WriteRoute findRoute(PlanId id, List<Plan> plans) {
    LayoutCache.View view = layout.getView();
    ShardMap shardMap = view.cluster().shardMap();
    Set<Integer> shards = new HashSet<>();
    for (Plan plan : shardMap.shardCount() == 1 ? List.<Plan>of() : plans) {
      for (int zone : Zones.listPlanZones(id, plan, List.of(), layout.getAirspace(plan))) {
        shards.add(shardMap.getShard(zone));
      }
      if (!plan.replaces().isEmpty()) {
        shards.add(Destination.NO_SHARD);
      }
    }
    shards.remove(shardMap.getHomeShard(id));
    return new WriteRoute(id, Set.copyOf(shards));
  }

  /** Returns the route of a request that replaces the stored plan {@code id}. */
  WriteRoute findReplacementRoute(PlanId id) {
    return new WriteRoute(
        id,
        layout.getView().cluster().shardMap().shardCount() == 1
            ? Set.of()
            : Set.of(Destination.NO_SHARD));
  }

  /** Adds the configured consistency, or else {@code defaultConsistency}, to the parameters. */
  String createReadTarget(
      String path, Consistency defaultConsistency, @Nullable Object... namesAndValues) {
    Consistency consistency =
        configuredConsistency == Consistency.DEFAULT ? defaultConsistency : configuredConsistency;
    return ApiRequest.createTarget(
        ApiRequest.createTarget(path, namesAndValues),
        "consistency",
        consistency == Consistency.DEFAULT ? null : consistency.name().toLowerCase(Locale.ROOT));
  }

  <T> T sendRead(Destination destination, String target, byte @Nullable [] body, Class<T> type) {
    return sendWithSession(destination, target, body, null, type, sender.createDeadlineNanos());
  }

  /** Sends a GET without the session, and fails as soon as no endpoint can answer it. */
  <T> T sendSingleRoundRead(String target, Class<T> type) {
    return sendRequest(
        layout.findDefaultDestination(),
        new ApiRequest(target, null, () -> "", null, /* isSingleRound= */ true),
        type,
        sender.createDeadlineNanos());
  }

  /** Ignores the steering, so that one node chooses the delays of concurrent flights. */
  <T> T sendWrite(
      WriteRoute route,
      String target,
      byte[] body,
      WriteState write,
      Class<T> type,
      long deadlineNanos) {
    return sendWithSession(
        findWriteDestination(route), createWriteTarget(target), body, write, type, deadlineNanos);
  }

  /** Sends to the node of {@code route}, or to one that it names while it is busy. */
  SubmitAnswer sendSteeredWrite(
      WriteRoute route, String target, byte[] body, WriteState write, long deadlineNanos) {
    return sendWithSession(
        steerDestination(findWriteDestination(route)),
        createWriteTarget(target),
        body,
        write,
        SubmitAnswer.class,
        deadlineNanos);
  }

  private Destination findWriteDestination(WriteRoute route) {
    return findHomeDestination(route.id()).withOtherShards(route.otherShards());
  }

  private String createWriteTarget(String target) {
    return ApiRequest.createTarget(target, "resent", isResending ? "true" : null);
  }

  PlanAnswer readPlan(PlanId id, Consistency defaultConsistency, long deadlineNanos) {
    String target = createReadTarget("/v1/plans/" + id, defaultConsistency);
    PlanAnswer answer =
        sendWithSession(
            findHomeDestination(id), target, null, null, PlanAnswer.class, deadlineNanos);
    session.observePosition(Objects.requireNonNullElse(answer.position(), ""), layout);
    return answer;
  }

  LayoutCache getLayout() {
    return layout;
  }

  <T> T sendPlanRead(Plan plan, String target, Class<T> type) {
    return sendRead(
        findHomeDestination(computePlanId(plan)),
        target,
        PlanWriter.REQUEST.formatPlan(plan),
        type);
  }

  Destination findHomeDestination(PlanId id) {
    return layout.findZoneDestination(id.getHomeZone());
  }

  Destination findAreaDestination(CellSet cells, Window window) {
    PlanValidator.validateArea(cells, window, layout.getView().airspace());
    return steerDestination(layout.findZoneDestination(Zones.getCellZone(cells.getCell(0))));
  }

  private Destination steerDestination(Destination destination) {
    return layout.getView().router().steerDestination(destination, System.nanoTime() / 1000);
  }

  private <T> T sendWithSession(
      Destination destination,
      String target,
      byte @Nullable [] body,
      @Nullable WriteState write,
      Class<T> type,
      long deadlineNanos) {
    // The check's failure would report a plan that may be saved as refused.
    if (write == null || !write.isPossiblySaved()) {
      session.promoteAdoptedToken(
          () -> sender.checkSession(destination, session::getRequestToken, deadlineNanos));
    }
    return sendRequest(
        destination,
        new ApiRequest(target, body, session::getRequestToken, write),
        type,
        deadlineNanos);
  }

  private <T> T sendRequest(
      Destination destination, ApiRequest request, Class<T> type, long deadlineNanos) {
    HttpResponse<byte[]> response = sender.sendRequest(destination, request, deadlineNanos);
    layout
        .getView()
        .router()
        .recordSteering(
            RequestSender.getEndpoint(response),
            response.headers().firstValue(Steering.HEADER_NAME).orElse(null),
            System.nanoTime() / 1000);
    return RequestSender.parseResponse(response.body(), type);
  }
}
