package com.nightjar.skyway.server.transport;

import com.nightjar.skyway.server.cluster.ReloadableSslContext;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.security.auth.x500.X500Principal;

/** Mutual TLS 1.3 that trusts only the cluster's CA. A certificate's subject names its node. */
public final class PeerTls {
  private static final String PROTOCOL = "TLSv1.3";

  private record Contexts(ReloadableSslContext client, ReloadableSslContext server) {}

  private final Contexts nativeContexts;

  /** Only the JDK's provider exports the keying material for a {@link DatagramSession}. */
  private final Contexts liveContexts;

  /** Loads PEM files. */
  public PeerTls(Path caCertificate, Path nodeCertificate, Path nodeKey) throws IOException {
    nativeContexts = loadContexts(SslProvider.OPENSSL, caCertificate, nodeCertificate, nodeKey);
    liveContexts = loadContexts(SslProvider.JDK, caCertificate, nodeCertificate, nodeKey);
  }

  private static Contexts loadContexts(
      SslProvider provider, Path caCertificate, Path nodeCertificate, Path nodeKey)
      throws IOException {
    // Peers are identified by node name, which verifyPeerName checks, and not by host name.
    return new Contexts(
        new ReloadableSslContext(
            caCertificate,
            nodeCertificate,
            nodeKey,
            () ->
                SslContextBuilder.forClient()
                    .keyManager(nodeCertificate.toFile(), nodeKey.toFile())
                    .trustManager(caCertificate.toFile())
                    .endpointIdentificationAlgorithm(null)
                    .sslProvider(provider)
                    .protocols(PROTOCOL)
                    .build()),
        new ReloadableSslContext(
            caCertificate,
            nodeCertificate,
            nodeKey,
            () ->
                SslContextBuilder.forServer(nodeCertificate.toFile(), nodeKey.toFile())
                    .trustManager(caCertificate.toFile())
                    .clientAuth(ClientAuth.REQUIRE)
                    .sslProvider(provider)
                    .protocols(PROTOCOL)
                    .build()));
  }

  /** Makes new connections use the present content of the files. */
  public void reloadIfChanged() {
    for (Contexts contexts : List.of(liveContexts, nativeContexts)) {
      contexts.client().reloadIfChanged();
      contexts.server().reloadIfChanged();
    }
  }

  public ReloadableSslContext getServerContext() {
    return nativeContexts.server();
  }

  /** Returns the certificate subject that identifies {@code nodeName}. */
  public static X500Principal createSubject(String nodeName) {
    return new X500Principal("CN=" + Rdn.escapeValue(nodeName));
  }

  /** Creates a handler whose public-key operations run on {@code handshakeExecutor}. */
  SslHandler createHandler(
      TrafficClass trafficClass, boolean isClient, Executor handshakeExecutor) {
    Contexts contexts = trafficClass == TrafficClass.LIVE ? liveContexts : nativeContexts;
    return (isClient ? contexts.client() : contexts.server())
        .newHandler(ByteBufAllocator.DEFAULT, handshakeExecutor);
  }

  static void verifyPeerName(SslHandler handler, String nodeName)
      throws SSLPeerUnverifiedException {
    var subject = handler.engine().getSession().getPeerPrincipal();
    if (!subject.equals(createSubject(nodeName))) {
      throw new SSLPeerUnverifiedException(
          "the peer claims to be " + nodeName + " but its certificate is for " + subject);
    }
  }
}
