package com.nightjar.skyway.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.CertificateAuthority;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.server.transport.PeerTls;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateExpiryTest {
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(new Topology.Region("a", 0, 0), new Topology.Region("b", 1, 0)),
          List.of(
              new Topology.Node("a-0", "a", 0, "a", 7000, 8000, 0),
              new Topology.Node("b-0", "b", 0, "b", 7000, 8000, 0)));

  @TempDir private Path directory;
  private SecurityFiles files;
  private PeerTls tls;

  @BeforeEach
  void loadCertificates() throws Exception {
    files = new SecurityFiles(directory);
    CertificateAuthority.create(files, new UUID(1, 2)).issueNodeCertificates(TOPOLOGY);
    tls =
        new PeerTls(
            files.getCaCertificate(), files.getNodeCertificate("a-0"), files.getNodeKey("a-0"));
  }

  @Test
  void expiryChangesOnlyOnceTheNewCertificateIsLoaded() throws Exception {
    Instant oldExpiry = readExpiry(files.getNodeCertificate("a-0"));

    byte[] oldKey = Files.readAllBytes(files.getNodeKey("a-0"));

    // The second region's certificates last a week longer.
    CertificateAuthority.load(files)
        .issueNodeCertificate(
            new Topology(
                TOPOLOGY.regions(),
                List.of(
                    new Topology.Node("b-0", "a", 0, "b", 7000, 8000, 0),
                    new Topology.Node("a-0", "b", 0, "a", 7000, 8000, 0))),
            1);
    byte[] newKey = Files.readAllBytes(files.getNodeKey("a-0"));
    Files.write(files.getNodeKey("a-0"), oldKey);
    tls.reloadIfChanged();
    assertThat(tls.getServerContext().getCertificateExpiry()).isEqualTo(oldExpiry);

    Files.write(files.getNodeKey("a-0"), newKey);
    tls.reloadIfChanged();
    assertThat(tls.getServerContext().getCertificateExpiry()).isAfter(oldExpiry);
  }

  @Test
  void regionsExpireOneAfterAnotherWithDailyWarnings() throws Exception {
    CertificateExpiry first = new CertificateExpiry(tls.getServerContext()::getCertificateExpiry);
    Instant expiry = first.getExpiry();

    assertThat(readExpiry(files.getNodeCertificate("b-0")))
        .isAfter(expiry.plus(Duration.ofDays(6)));
    assertThat(
            Stream.of(721, 719, 718, 695)
                .map(hours -> first.pollWarning(expiry.minus(Duration.ofHours(hours)))))
        .containsExactly(false, true, false, true);
  }

  private static Instant readExpiry(Path file) throws Exception {
    try (InputStream input = Files.newInputStream(file)) {
      var certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
      return certificate.getNotAfter().toInstant();
    }
  }
}
