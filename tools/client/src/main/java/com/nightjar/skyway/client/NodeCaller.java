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

/** Sends a request to one given node, with one attempt and no session. */
final class NodeCaller {
  private final ClientConfig config;
  private final HttpTransport transport;
  private final String originNodeName;
  private final URI origin;

  /** {@code origin} is the configured endpoint at which {@code originNodeName} has answered. */
  NodeCaller(ClientConfig config, HttpTransport transport, String originNodeName, URI origin) {
    this.config = config;
    this.transport = transport;
    this.originNodeName = originNodeName;
    this.origin = origin;
  }

  <T> T callNode(
      Topology.Node node, String path, byte @Nullable [] body, Class<T> answerType) {
    URI endpoint =
        node.name().equals(originNodeName)
            ? origin
            : ClientConfig.createEndpoint(node, origin.getScheme().equals("https"));
    try {
      HttpResponse<byte[]> response =
          transport.sendRequest(
              endpoint,
              new ApiRequest(path, body, "", false),
              HttpResponse.BodyHandlers.ofByteArray(),
              config.attemptTimeout());
      if (response.statusCode() / 100 != 2) {
        throw RequestSender.parseError(response.statusCode(), response.body());
      }
      return RequestSender.parseAnswer(response.body(), answerType);
    } catch (IOException error) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE, RequestSender.describeFailure(endpoint, error));
    } catch (InterruptedException error) {
      throw RequestSender.createInterruption();
    }
  }

}
