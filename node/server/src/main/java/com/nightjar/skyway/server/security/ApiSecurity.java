package com.nightjar.skyway.server.security;

import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.TokenIssuers;
import com.nightjar.skyway.server.cluster.ReloadableSslContext;
import com.nightjar.skyway.server.cluster.ReloadableValue;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import io.netty.handler.codec.http2.Http2SecurityUtil;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.SupportedCipherSuiteFilter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/** The TLS identity of a node's API, and the verifier of its callers' tokens. */
public final class ApiSecurity {
  /** The optional file in the cluster directory that lists outside token issuers. */
  public static final String ISSUERS_FILE_NAME = "token-issuers.json";

  /** The verifier that follows from the files and one configuration. */
  private record CachedVerifier(
      TokenTrust fileTrust, long version, TokenTrust trust, TokenVerifier verifier) {}

  private final SecurityFiles files;
  private final String nodeName;
  private final ReloadableValue<TokenTrust> fileTrust;
  private final Map<TokenIssuers.Issuer, TrustedIssuer> issuerCache = new HashMap<>();
  private volatile CachedVerifier cache;
  private Configuration latestConfiguration = Configuration.INITIAL;
  private final List<ReloadableSslContext> contexts = new CopyOnWriteArrayList<>();

  private ApiSecurity(SecurityFiles files, String nodeName) throws IOException {
    this.files = files;
    this.nodeName = nodeName;
    fileTrust =
        new ReloadableValue<>(
            () -> IssuerFiles.listFiles(files), () -> TokenTrust.readFiles(files));
    TokenTrust trust = fileTrust.get();
    cache = new CachedVerifier(trust, 0, trust, trust.createVerifier(issuerCache));
  }

  public static ApiSecurity load(SecurityFiles files, String nodeName) throws IOException {
    return new ApiSecurity(files, nodeName);
  }

  /** Returns the verifier of the latest valid token keys and issuers. */
  @SuppressWarnings("ReferenceEquality") // Each request asks, and a reload yields another object.
  public TokenVerifier getVerifier(Configuration configuration) {
    CachedVerifier cached = cache;
    return cached.version() >= configuration.getVersion() && cached.fileTrust() == fileTrust.get()
        ? cached.verifier()
        : updateVerifier(configuration);
  }

  /**
   * Raises {@link RequestException} if {@code change} has keys or issuers that no node would adopt.
   */
  public void validateChange(ConfigurationChange change, Configuration configuration) {
    fileTrust
        .get()
        .applyConfiguration(configuration)
        .validateEdit(change.edit(), change.baseVersion() >= configuration.getVersion());
  }

  public Path caCertificate() {
    return files.getCaCertificate();
  }

  /** Adopts changed certificates, token keys and issuers. */
  public void reloadIfChanged() {
    fileTrust.reloadIfChanged();
    contexts.forEach(ReloadableSslContext::reloadIfChanged);
  }

  /** Keeps the verifier, and so every verified token, unless the keys or issuers differ. */
  private synchronized TokenVerifier updateVerifier(Configuration configuration) {
    if (configuration.getVersion() > latestConfiguration.getVersion()) {
      latestConfiguration = configuration;
    }
    TokenTrust latestFileTrust = fileTrust.get();
    TokenTrust trust = latestFileTrust.applyConfiguration(latestConfiguration);
    TokenVerifier verifier =
        trust.equals(cache.trust()) ? cache.verifier() : trust.createVerifier(issuerCache);
    cache = new CachedVerifier(latestFileTrust, latestConfiguration.getVersion(), trust, verifier);
    return verifier;
  }

  /** Returns a client context that trusts only {@code caCertificate}. */
  public static SSLContext createClientContext(Path caCertificate) throws SSLException {
    SslContext context =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(caCertificate.toFile())
            .build();
    return ((JdkSslContext) context).context();
  }

  /**
   * Returns a server context that offers {@code applicationProtocols} by ALPN. It uses BoringSSL,
   * whose handshake costs a third of the JDK's. See journal/tls-cost.md.
   */
  public SslContext createSslContext(String... applicationProtocols) throws SSLException {
    Path certificate = files.getNodeCertificate(nodeName);
    Path key = files.getNodeKey(nodeName);
    try {
      ReloadableSslContext context =
          new ReloadableSslContext(
              files.getCaCertificate(),
              certificate,
              key,
              () -> loadSslContext(certificate, key, applicationProtocols));
      contexts.add(context);
      return context;
    } catch (IOException exception) {
      throw new SSLException("cannot load the API's certificate: " + exception, exception);
    }
  }

  private static SslContext loadSslContext(
      Path certificate, Path key, String... applicationProtocols) throws SSLException {
    return SslContextBuilder.forServer(certificate.toFile(), key.toFile())
        .sslProvider(SslProvider.OPENSSL)
        .protocols("TLSv1.3", "TLSv1.2")
        .ciphers(Http2SecurityUtil.CIPHERS, SupportedCipherSuiteFilter.INSTANCE)
        .applicationProtocolConfig(
            new ApplicationProtocolConfig(
                ApplicationProtocolConfig.Protocol.ALPN,
                ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                applicationProtocols))
        .build();
  }
}
