package com.nightjar.skyway.cli.user;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.ErrorAnswer;
import com.nightjar.skyway.api.JsonInput;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanReader;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.flight.AmendCall;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Forwards the requests of a command with a client's token.
 *
 * @param beforeSubmission runs before a plan is forwarded. Its {@link RequestException} is the
 *     answer
 * @param rewriteResponse changes the answer to a request, given its path and query
 */
record SubmissionProxy(
    SkywayClient client,
    Topology.Node node,
    Consumer<Plan> beforeSubmission,
    BiFunction<String, JsonNode, JsonNode> rewriteResponse) {
  private static final String INJECTED_MESSAGE = "injected failure";

  SubmissionProxy(SkywayClient client, Topology.Node node, Consumer<Plan> beforeSubmission) {
    this(client, node, beforeSubmission, (_, answer) -> answer);
  }

  static RequestException createFailure(ErrorCode code) {
    return new RequestException(code, INJECTED_MESSAGE);
  }

  CommandResult runCommand(String... arguments) throws IOException {
    HttpServer server = startServer();
    try {
      return CommandResult.runCommand(
          Stream.concat(
                  Stream.of(arguments),
                  Stream.of(
                      "--endpoint=http://127.0.0.1:" + server.getAddress().getPort(),
                      "--no-discovery",
                      "--no-session"))
              .toArray());
    } finally {
      server.stop(0);
    }
  }

  void runClient(Consumer<SkywayClient> calls) throws IOException {
    HttpServer server = startServer();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (SkywayClient proxyClient =
        SkywayClient.connect(ClientConfig.of(List.of(endpoint)).withDiscovery(false))) {
      calls.accept(proxyClient);
    } finally {
      server.stop(0);
    }
  }

  private HttpServer startServer() throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            this::forwardRequest);
    server.start();
    return server;
  }

  private void forwardRequest(HttpExchange exchange) throws IOException {
    byte[] body =
        exchange.getRequestMethod().equals("POST")
            ? exchange.getRequestBody().readAllBytes()
            : null;
    int statusCode = 200;
    Object answer;
    try {
      if (body != null
          && List.of("/v1/plans", "/v1/closures").contains(exchange.getRequestURI().getPath())) {
        beforeSubmission.accept(new PlanReader(client.getAirspace().getConfig()).parsePlan(body));
      }
      if (body != null && exchange.getRequestURI().getPath().endsWith("/amend")) {
        beforeSubmission.accept(
            createAmendment(
                PlanId.parseId(exchange.getRequestURI().getPath().split("/", -1)[3]), body));
      }
      String target = exchange.getRequestURI().toString();
      answer = rewriteResponse.apply(target, client.callNode(node, target, body, JsonNode.class));
    } catch (RequestException error) {
      statusCode = error.getCode().getHttpStatus();
      answer = ErrorAnswer.of(error);
      // It exceeds the command's timeout, so the command gives up at once.
      exchange
          .getResponseHeaders()
          .add("Retry-After", error.getMessage().equals(INJECTED_MESSAGE) ? "3600" : "1");
    }
    try (exchange) {
      exchange.sendResponseHeaders(statusCode, 0);
      exchange.getResponseBody().write(ResponseJson.formatResponse(answer));
    }
  }

  private Plan createAmendment(PlanId id, byte[] body) {
    PlanReader reader = new PlanReader(client.getAirspace().getConfig());
    AmendCall call = JsonInput.parseDocument(body, input -> AmendCall.readCall(input, reader));
    PlanAnswer version = client.readPlan(id);
    return Amendments.applyRequest(
        call.request(), id, version.plan(), version.filedAt(), client.getAirspace());
  }
}
