package com.nightjar.skyway.server.security;

import com.nightjar.skyway.api.JsonInput;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.TokenIssuers;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * An issuer whose tokens are accepted if they name {@code audience} and one of its keys signed
 * them. They grant at most {@code scopes}.
 */
record TrustedIssuer(
    String issuer, String audience, JWKSource<SecurityContext> keys, Set<Scope> scopes) {
  /** These reach other operators' plans, and an issuer may use their names for other services. */
  static final List<String> PRIVILEGED_SCOPES =
      Stream.of(Scope.AUTHORITY, Scope.CONFIGURATION, Scope.READ, Scope.RECOVERY)
          .map(Scope::getApiName)
          .toList();

  /** The fields that name a file, relative to the list of issuers. */
  static final List<String> FILE_FIELDS = List.of("jwks_file", "ca_file");

  private static final List<String> FIELDS =
      List.of("issuer", "audience", "jwks_file", "jwks_url", "ca_file", "privileged_scopes");
  private static final int FETCH_TIMEOUT_MILLIS = 3000;
  private static final int MAX_KEY_SET_BYTES = 256 << 10;

  /** With the two caches in front of it, a key works for 50 minutes after its last fetch. */
  private static final Duration OUTAGE_CACHE_AGE =
      Duration.ofMinutes(50)
          .minusMillis(JWKSourceBuilder.DEFAULT_CACHE_TIME_TO_LIVE)
          .minus(Authenticator.MAX_CACHE_AGE);

  /** Raises {@link RequestException} for invalid keys, URLs or certificates. */
  static TrustedIssuer of(TokenIssuers.Issuer issuer) {
    String url = issuer.jwksUrl();
    String certificates = issuer.caCertificates();
    return new TrustedIssuer(
        issuer.issuer(),
        issuer.audience(),
        url == null
            ? new ImmutableJWKSet<>(parseKeySet(Objects.requireNonNull(issuer.jwks())))
            : createUrlSource(
                parseUrl(url), certificates == null ? null : createSocketFactory(certificates)),
        listScopes(issuer.privilegedScopes()));
  }

  private static Set<Scope> listScopes(List<String> privilegedScopes) {
    if (!PRIVILEGED_SCOPES.containsAll(privilegedScopes)) {
      throw RequestException.createInvalid(
          "privileged_scopes is %.200s, expected some of %s", privilegedScopes, PRIVILEGED_SCOPES);
    }
    Set<Scope> scopes = EnumSet.allOf(Scope.class);
    scopes.removeIf(scope ->
        PRIVILEGED_SCOPES.contains(scope.getApiName())
            && !privilegedScopes.contains(scope.getApiName()));
    return scopes;
  }

  static JWKSet parseKeySet(String text) {
    try {
      return JWKSet.parse(text.replace("\uFEFF", ""));
    } catch (ParseException exception) {
      throw RequestException.createInvalid(
          "jwks is not a JWK set: %s", String.valueOf(exception.getMessage()));
    }
  }

  /** Returns the public part of the JWK set in {@code path}. */
  static String readKeySet(Path path) throws IOException {
    try {
      return parseKeySet(Files.readString(path)).toPublicJWKSet().toString();
    } catch (RequestException exception) {
      throw new IOException(path + ": " + exception.getMessage(), exception);
    }
  }

  /** Reads the JSON array of outside issuers in {@code path}, and the files that it names. */
  static List<TokenIssuers.Issuer> readFile(Path path) throws IOException {
    return JsonInput.parseFile(path, input -> input.readList(element -> readIssuer(element, path)));
  }

  private static TokenIssuers.Issuer readIssuer(JsonInput input, Path path) throws IOException {
    String issuer = "";
    String audience = "";
    String keySet = null;
    String url = null;
    String certificates = null;
    List<String> privilegedScopes = List.of();
    JsonInput.Fields fields = input.startObject(FIELDS);
    while (fields.advanceField()) {
      switch (fields.getName()) {
        case "issuer" -> issuer = input.readString();
        case "audience" -> audience = input.readString();
        case "jwks_file" -> keySet = readKeySetFile(input, path);
        case "jwks_url" -> url = readUrl(input);
        case "ca_file" -> certificates = readCertificates(input, path);
        case "privileged_scopes" -> privilegedScopes = input.readList(JsonInput::readString);
        default -> throw fields.createUnhandled();
      }
    }
    fields.requireFields(List.of("issuer", "audience"));
    if ((keySet == null) == (url == null)) {
      throw RequestException.createInvalid(
          "%s needs exactly one of jwks_file and jwks_url", input.getPath());
    }
    return new TokenIssuers.Issuer(issuer, audience, keySet, url, certificates, privilegedScopes);
  }

  private static String readKeySetFile(JsonInput input, Path path) throws IOException {
    Path keySetPath = path.resolveSibling(input.readString());
    try {
      return readKeySet(keySetPath);
    } catch (IOException exception) {
      throw input.createMismatch("a readable JWK set (" + exception + ")");
    }
  }

  private static String readUrl(JsonInput input) throws IOException {
    String url = input.readString();
    if (!url.startsWith("https://")) {
      throw input.createMismatch("an https:// URL");
    }
    return url;
  }

  private static String readCertificates(JsonInput input, Path path) throws IOException {
    Path certificatePath = path.resolveSibling(input.readString());
    try {
      String certificates = Files.readString(certificatePath, StandardCharsets.ISO_8859_1);
      var _ = createSocketFactory(certificates);
      return certificates;
    } catch (IOException | RequestException exception) {
      throw input.createMismatch("a readable PEM certificate (" + exception.getMessage() + ")");
    }
  }

  private static URL parseUrl(String text) {
    try {
      URL url = URI.create(text).toURL();
      if (!url.getProtocol().equals("https")) {
        throw new MalformedURLException("the scheme is " + url.getProtocol());
      }
      return url;
    } catch (MalformedURLException | IllegalArgumentException exception) {
      throw RequestException.createInvalid(
          "jwks_url is not an https:// URL: %s", exception.toString());
    }
  }

  private static SSLSocketFactory createSocketFactory(String certificates) {
    try {
      SslContext context =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .trustManager(
                  new ByteArrayInputStream(certificates.getBytes(StandardCharsets.ISO_8859_1)))
              .build();
      return ((JdkSslContext) context).context().getSocketFactory();
    } catch (SSLException | IllegalArgumentException exception) {
      throw RequestException.createInvalid(
          "ca_certificates is not valid: %s", exception.toString());
    }
  }

  /** Without a {@code socketFactory}, the JVM's trust store applies. */
  private static JWKSource<SecurityContext> createUrlSource(
      URL url, @Nullable SSLSocketFactory socketFactory) {
    return JWKSourceBuilder.create(
            url,
            new DefaultResourceRetriever(
                FETCH_TIMEOUT_MILLIS, FETCH_TIMEOUT_MILLIS, MAX_KEY_SET_BYTES, true, socketFactory))
        .refreshAheadCache(false)
        .outageTolerant(OUTAGE_CACHE_AGE.toMillis())
        .build();
  }
}
