package com.nightjar.skyway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.ErrorAnswer;
import com.nightjar.skyway.api.FeedEvent;
import com.nightjar.skyway.api.PlanWriter;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.HashMap;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The JDK's HTTP client. It checks every JSON response against the OpenAPI file. */
final class TestClient {
  /** A complete response. */
  record Reply(HttpResponse<String> response) {
    int getStatus() {
      return response.statusCode();
    }

    String getHeader(String name) {
      return response.headers().firstValue(name).orElse(null);
    }

    <T> T parseBody(Class<T> type) throws IOException {
      return ResponseJson.MAPPER.readValue(response.body(), type);
    }

    <T> T parseSuccess(Class<T> type) throws IOException {
      assertThat(getStatus()).as(response.body()).isEqualTo(200);
      return parseBody(type);
    }

    void assertError(int expectedStatus, String expectedText) throws IOException {
      assertThat(getStatus()).as(response.body()).isEqualTo(expectedStatus);
      assertThat(parseBody(ErrorAnswer.class).error().message()).contains(expectedText);
    }
  }

  /** An open feed. */
  record Feed(BufferedReader lines) implements AutoCloseable {
    /** Returns the data of the next event, or null at the end of the stream. */
    String readData() throws IOException {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        if (line.startsWith("data: ")) {
          return line.substring("data: ".length());
        }
      }
      return null;
    }

    FeedEvent readEvent() throws IOException {
      String data = readData();
      OpenApiDocument.assertMatchesSchema("/components/schemas/FeedEvent", data);
      return ResponseJson.MAPPER.readValue(data, FeedEvent.class);
    }

    FeedEvent readPlanEvent() throws IOException {
      FeedEvent event = readEvent();
      while (event.type() == FeedEvent.Type.PROGRESS) {
        event = readEvent();
      }
      return event;
    }

    @Override
    public void close() throws IOException {
      lines.close();
    }
  }

  static final byte[] AREA =
      new AreaRequest(CellSet.of(TestServer.CELL), TestServer.WINDOW).formatArea();

  private final HttpClient client;
  private final String origin;
  private final Map<String, String> headers;

  private TestClient(HttpClient client, String origin, Map<String, String> headers) {
    this.client = client;
    this.origin = origin;
    this.headers = headers;
  }

  static TestClient connect(TestServer server, HttpClient.Version version)
      throws IOException, GeneralSecurityException {
    HttpClient.Builder builder =
        HttpClient.newBuilder().version(version).proxy(HttpClient.Builder.NO_PROXY);
    SecurityFiles files = server.getSecurityFiles();
    if (files != null) {
      builder.sslContext(createSslContext(files.getCaCertificate()));
    }
    String origin =
        (files == null ? "http://" : "https://")
            + TestServer.HOST
            + ":"
            + server.getNode().apiPort();
    return new TestClient(builder.build(), origin, Map.of());
  }

  TestClient withHeader(String name, String value) {
    Map<String, String> extended = new HashMap<>(headers);
    extended.put(name, value);
    return new TestClient(client, origin, extended);
  }

  TestClient withToken(String token) {
    return withHeader("Authorization", "Bearer " + token);
  }

  Reply sendGet(String target) throws Exception {
    return sendRequest(createRequest(target));
  }

  Reply sendPost(String target, byte[] body) throws Exception {
    return sendRequest(createRequest(target).POST(HttpRequest.BodyPublishers.ofByteArray(body)));
  }

  Reply sendPost(String target, Plan plan) throws Exception {
    return sendPost(target, PlanWriter.DEFAULT.formatPlan(plan));
  }

  SubmitAnswer submitPlan(Plan plan) throws Exception {
    return sendPost("/v1/plans", plan).parseSuccess(SubmitAnswer.class);
  }

  HttpResponse<InputStream> openStream(HttpRequest.Builder request) throws Exception {
    return client.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
  }

  Feed openFeed(String query) throws Exception {
    HttpResponse<InputStream> response = openStream(createRequest("/v1/feed" + query));
    assertThat(response.headers().firstValue("content-type")).contains("text/event-stream");
    return new Feed(
        new BufferedReader(new InputStreamReader(response.body(), StandardCharsets.UTF_8)));
  }

  HttpRequest.Builder createRequest(String target) {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(origin + target));
    headers.forEach(request::header);
    return request;
  }

  Reply sendRequest(HttpRequest.Builder builder) throws Exception {
    HttpRequest request = builder.build();
    Reply reply = new Reply(client.send(request, HttpResponse.BodyHandlers.ofString()));
    if ("application/json".equals(reply.getHeader("content-type"))) {
      OpenApiDocument.assertResponseMatches(
          request.method(), request.uri().getPath(), reply.getStatus(), reply.response().body());
    }
    return reply;
  }

  static SSLContext createSslContext(Path caCertificate)
      throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (InputStream input = Files.newInputStream(caCertificate)) {
      store.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }
}
