package com.nightjar.skyway.client;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Topology;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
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

  <T> T callNode(Topology.Node node, String path, byte @Nullable [] body, Class<T> answerType) {
    URI endpoint =
        node.name().equals(originNodeName)
            ? origin
            : ClientConfig.createEndpoint(node, origin.getScheme().equals("https"));
    try {
      HttpResponse<byte[]> response =
          transport.sendRequest(
              endpoint,
              new ApiRequest(path, body),
              HttpResponse.BodyHandlers.ofByteArray(),
              config.attemptTimeout(),
              NodeConnection.Alternatives.NONE);
      if (response.statusCode() / 100 != 2) {
        throw RequestSender.parseError(
            response.statusCode(), response.body(), /* isWrite= */ false);
      }
      return RequestSender.parseResponse(response.body(), answerType);
    } catch (IOException error) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE, RequestSender.describeFailure(endpoint, error));
    } catch (InterruptedException error) {
      throw RequestSender.createInterruption();
    }
  }
}
