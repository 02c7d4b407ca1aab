package com.nightjar.skyway.server.http;

import com.nightjar.skyway.api.ClusterAnswer;
import com.nightjar.skyway.api.LayoutStep;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.SuspensionJson;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.membership.ProvisionalSuspensions;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.admin.UsageService;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.configuration.LayoutService;
import com.nightjar.skyway.server.security.Caller;
import com.nightjar.skyway.server.service.ApiServices;
import com.nightjar.skyway.sharding.NodeUsage;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The endpoints that report and change the layout. It is thread-safe. */
final class LayoutEndpoints {
  private static final int DEFAULT_SAMPLE_SIZE = 1000;

  private record ClusterDocument(
      UUID layoutId, Topology topology, Lineage lineage, ByteBuffer json) {}

  private final LayoutService layouts;
  private final UsageService usage;
  private final String nodeName;
  private final Supplier<Lineage> lineage;
  private final Executor workers;
  private volatile @Nullable ClusterDocument clusterDocument;

  LayoutEndpoints(ApiServices services) {
    layouts = services.config().layouts();
    usage = services.usage();
    nodeName = services.config().nodeName();
    lineage = services.config().lineageSource();
    workers = services.workers();
  }

  CompletableFuture<Response> getCluster() {
    Layout layout = layouts.getServingLayout();
    Lineage currentLineage = lineage.get();
    ClusterDocument document = clusterDocument;
    if (document == null
        || !document.layoutId().equals(layout.id())
        || !document.topology().equals(layout.topology())
        || !document.lineage().equals(currentLineage)) {
      Lineage.Owner owner = currentLineage.owner();
      ClusterAnswer answer =
          new ClusterAnswer(
              nodeName,
              layout.topology(),
              layout.shardMap(),
              layout.generation(),
              currentLineage.sessionKey(),
              currentLineage.formatLostRanges(),
              owner == null ? null : owner.clusterId(),
              owner == null ? null : Positions.formatPosition(owner.originPosition()));
      document =
          new ClusterDocument(
              layout.id(),
              layout.topology(),
              currentLineage,
              ByteBuffer.wrap(ResponseJson.formatResponse(answer)));
      clusterDocument = document;
    }
    return CompletableFuture.completedFuture(
        Response.createComplete(200, HttpHeaderValues.APPLICATION_JSON, document.json().array()));
  }

  CompletableFuture<Response> getLayouts(Caller caller) {
    caller.authorizeLayoutChange();
    return CompletableFuture.supplyAsync(
        () -> Response.createJson(200, layouts.getLayouts()), workers);
  }

  CompletableFuture<Response> getProgress(Caller caller) {
    caller.authorizeLayoutChange();
    return CompletableFuture.supplyAsync(
        () -> Response.createJson(200, layouts.readProgress()), workers);
  }

  CompletableFuture<Response> getUsage(Caller caller, Request request) {
    caller.authorizeReadingUsage();
    return usage
        .measureUsage(
            request.getLongParameter("seconds", NodeUsage.MEASURED_SECONDS),
            request.getLongParameter("limit", DEFAULT_SAMPLE_SIZE))
        .thenApplyAsync(answer -> Response.createJson(200, answer), workers);
  }

  CompletableFuture<Response> getSuspensions(Caller caller) {
    caller.authorizeSuspensions();
    return CompletableFuture.completedFuture(Response.createJson(200, layouts.getSuspensions()));
  }

  CompletableFuture<Response> addSuspension(Caller caller, Request request) {
    caller.authorizeSuspensions();
    ProvisionalSuspensions.Entry entry = request.body().parseJson(SuspensionJson::readEntry);
    if (entry.suspended() && entry.operator().equals(caller.operator())) {
      throw RequestException.createInvalid(
          "operator \"%s\" cannot suspend itself", entry.operator());
    }
    return CompletableFuture.supplyAsync(
        () -> Response.createJson(200, layouts.addSuspension(entry)), workers);
  }

  CompletableFuture<Response> runStep(Caller caller, Request request) {
    caller.authorizeLayoutChange();
    return layouts
        .runStep(request.body().parseJson(LayoutStep::readStep))
        .thenApply(_ -> Response.createJson(200, Map.of()));
  }
}
