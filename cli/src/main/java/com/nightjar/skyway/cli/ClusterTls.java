package com.nightjar.skyway.cli;

import com.nightjar.skyway.server.cluster.ClusterDirectory;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import javax.net.ssl.SSLContext;

/** TLS for the JDK's own clients. */
public final class ClusterTls {
  private ClusterTls() {}

  /** Returns a context that trusts only the CA of the secure {@code cluster}. */
  public static SSLContext createClientContext(ClusterDirectory cluster) throws IOException {
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(cluster.getSecurityFiles().getCaCertificate().toFile());
    return ((JdkSslContext) builder.build()).context();
  }
}
