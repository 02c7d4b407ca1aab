package com.nightjar.skyway.cli;

import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.security.ApiSecurity;
import java.io.IOException;
import javax.net.ssl.SSLContext;

/** TLS for the JDK's own clients. */
public final class ClusterTls {
  private ClusterTls() {}

  /** Returns a context that trusts only the CA of the secure {@code cluster}. */
  public static SSLContext createClientContext(ClusterDirectory cluster) throws IOException {
    return ApiSecurity.createClientContext(cluster.getSecurityFiles().getCaCertificate());
  }
}
