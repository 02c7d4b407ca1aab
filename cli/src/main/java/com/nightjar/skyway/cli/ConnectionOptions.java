package com.nightjar.skyway.cli;

import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.api.TopologyJson;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenVerifier;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.JWTParser;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which a command reaches a cluster. Add it as a picocli mixin. */
public final class ConnectionOptions {
  /** The API port of the first node of {@code skyway dev}. */
  public static final int DEFAULT_API_PORT = 8000;

  /** The timeout allows attempts on this many silent nodes. */
  private static final int ATTEMPT_COUNT = 6;

  @Option(
      names = "--endpoint",
      split = ",",
      paramLabel = "URL",
      defaultValue = "${env:SKYWAY_ENDPOINT}",
      description =
          "API addresses, nearest first (SKYWAY_ENDPOINT). Default: the nodes of --cluster, or else 127.0.0.1:"
              + DEFAULT_API_PORT
              + " of 'skyway dev'.")
  private @Nullable List<String> endpoints;

  @Option(
      names = "--cluster",
      paramLabel = "DIRECTORY",
      defaultValue = "${env:SKYWAY_CLUSTER}",
      description =
          "A cluster directory, which supplies the addresses and the CA (SKYWAY_CLUSTER).")
  private @Nullable Path clusterDirectory;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      defaultValue = "${env:SKYWAY_CA}",
      description = "The cluster's CA certificate (SKYWAY_CA).")
  private @Nullable Path caCertificate;

  @Option(
      names = "--token",
      paramLabel = "JWT",
      description =
          "The bearer token. Other users can see it here; prefer SKYWAY_TOKEN or --token-file.")
  private @Nullable String token;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description =
          "A file with the bearer token, read again for each request (SKYWAY_TOKEN_FILE).")
  private @Nullable Path tokenFile;

  @Option(
      names = "--session-file",
      paramLabel = "FILE",
      defaultValue =
          "${env:SKYWAY_SESSION_FILE:-${env:XDG_STATE_HOME:-${env:HOME:-${sys:user.home}}/.local/state}/skyway/sessions}",
      description =
          "Keeps the session between calls (SKYWAY_SESSION_FILE). Default: ${DEFAULT-VALUE}.")
  private Path sessionFile;

  @Option(names = "--no-session", description = "Neither use nor keep the session. ")
  private boolean isSessionDisabled;

  @Option(
      names = "--consistency",
      paramLabel = "latest|default|local",
      description =
          "How current reads are. With local and --no-session, a node without a majority answers. Default: latest.")
  private Consistency consistency = Consistency.LATEST;

  @Option(
      names = "--no-discovery",
      description = "Use only the given endpoints, and not the other nodes of the topology.")
  private boolean isDiscoveryDisabled;

  // Off by default, because a new flight must stay out of zones whose plans may be lost. Use it
  // after a salvage, to restore the flights that were admitted before. See journal/salvage.md.
  @Option(
      names = "--resent",
      description = "The flights were filed before a salvage, and may enter damaged zones.")
  private boolean isResending;

  @Option(
      names = "--timeout-s",
      paramLabel = "SECONDS",
      defaultValue = "30",
      description = "The limit for one request with its retries. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds;

  /** Connects to the cluster. The caller closes the client. */
  public SkywayClient openClient() throws IOException {
    ClientConfig config = createConfig();
    try {
      return SkywayClient.connect(config);
    } catch (RequestException error) {
      if (error.getCode() == ErrorCode.UNAUTHENTICATED && config.tokenSupplier() == null) {
        throw new RequestException(
            error.getCode(), "the cluster needs a token; set SKYWAY_TOKEN or pass --token-file");
      }
      if (error.getCode() == ErrorCode.UNAVAILABLE
          && endpoints == null
          && clusterDirectory == null) {
        throw new RequestException(
            error.getCode(),
            error.getMessage() + "; start 'skyway dev', or pass --endpoint or --cluster");
      }
      throw error;
    }
  }

  /** Reads the directory of {@code --cluster}, which must be given. */
  public ClusterDirectory openClusterDirectory() throws IOException {
    if (clusterDirectory == null) {
      throw new UsageException("this command needs --cluster or SKYWAY_CLUSTER");
    }
    return ClusterDirectory.open(clusterDirectory);
  }

  public Path getSessionFile() {
    return sessionFile;
  }

  public ClientConfig createConfig() throws IOException {
    UsageException.requireRange("--timeout-s", timeoutSeconds, 1, 3600);
    Path certificate = caCertificate;
    if (certificate == null
        && clusterDirectory != null
        && Files.exists(clusterDirectory.resolve("ca.crt"))) {
      certificate = clusterDirectory.resolve("ca.crt");
    }
    Supplier<String> tokenSupplier = findTokenSupplier();
    Duration timeout = Duration.ofSeconds(timeoutSeconds);
    Duration attemptTimeout =
        Collections.max(
            List.of(ClientConfig.DEFAULT_ATTEMPT_TIMEOUT, timeout.dividedBy(ATTEMPT_COUNT)));
    return ClientConfig.of(listEndpoints(certificate != null))
        .withCaCertificate(certificate)
        .withToken(tokenSupplier)
        .withSessionFile(isSessionDisabled ? null : sessionFile)
        .withTimeouts(timeout, attemptTimeout)
        .withDiscovery(!isDiscoveryDisabled)
        .withConsistency(consistency)
        .withResending(isResending);
  }

  /** Returns the operator that the token names, unverified, or null without a token. */
  public @Nullable String findTokenSubject() {
    JWTClaimsSet claims = findTokenClaims();
    return claims == null ? null : claims.getSubject();
  }

  /** Fails if a token is given and, unverified, lacks {@code scope}. */
  public void requireScope(Scope scope, String purpose) {
    JWTClaimsSet claims = findTokenClaims();
    if (claims != null && !TokenVerifier.readScopes(claims).contains(scope)) {
      throw new RequestException(
          ErrorCode.FORBIDDEN,
          "the token lacks scope %s, which %s needs".formatted(scope.getApiName(), purpose));
    }
  }

  /** Fails if a token is given and, unverified, would list only its own operator's plans. */
  public void requireReadingAll() {
    JWTClaimsSet claims = findTokenClaims();
    if (claims != null
        && Collections.disjoint(
            TokenVerifier.readScopes(claims), List.of(Scope.AUTHORITY, Scope.READ))) {
      throw new RequestException(
          ErrorCode.FORBIDDEN,
          "the token lacks scope authority or read, which reading all plans needs");
    }
  }

  private @Nullable JWTClaimsSet findTokenClaims() {
    Supplier<String> tokenSupplier = findTokenSupplier();
    try {
      return tokenSupplier == null
          ? null
          : JWTParser.parse(tokenSupplier.get().strip()).getJWTClaimsSet();
    } catch (ParseException error) {
      throw RequestException.createInvalid("the token is not a JWT: %s", error.toString());
    }
  }

  private List<URI> listEndpoints(boolean isSecure) throws IOException {
    if (endpoints != null) {
      return endpoints.stream().map(text -> parseEndpoint(text.strip(), isSecure)).toList();
    }
    if (clusterDirectory != null) {
      return TopologyJson.readFile(clusterDirectory.resolve("topology.json")).nodes().stream()
          .map(node -> ClientConfig.createEndpoint(node, isSecure))
          .toList();
    }
    return List.of(URI.create((isSecure ? "https" : "http") + "://127.0.0.1:" + DEFAULT_API_PORT));
  }

  /**
   * The default scheme is http only on loopback, so that no token crosses a network unencrypted.
   */
  private static URI parseEndpoint(String text, boolean isSecure) {
    boolean isLoopback = text.matches("(127\\.0\\.0\\.1|localhost):\\d+");
    String defaultPrefix = isLoopback && !isSecure ? "http://" : "https://";
    try {
      return new URI(text.contains("://") ? text : defaultPrefix + text);
    } catch (URISyntaxException _) {
      throw new UsageException(
          "--endpoint has \"%s\", expected https://HOST:PORT or http://HOST:PORT", text);
    }
  }

  /** Either option overrides both environment variables. */
  private @Nullable Supplier<String> findTokenSupplier() {
    String text = token == null && tokenFile == null ? System.getenv("SKYWAY_TOKEN") : token;
    if (text != null) {
      return () -> text;
    }
    String fileName = tokenFile == null ? System.getenv("SKYWAY_TOKEN_FILE") : tokenFile.toString();
    return fileName == null ? null : () -> readToken(Path.of(fileName));
  }

  private static String readToken(Path path) {
    try {
      return Files.readString(path).replace("\uFEFF", "");
    } catch (IOException error) {
      throw new RequestException(ErrorCode.UNAUTHENTICATED, "cannot read the token file: " + error);
    }
  }
}
