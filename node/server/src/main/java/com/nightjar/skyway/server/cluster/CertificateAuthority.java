package com.nightjar.skyway.server.cluster;

import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.transport.PeerTls;
import com.nightjar.skyway.storage.DurableFiles;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's own CA, which issues EC P-256 node certificates. */
public final class CertificateAuthority {
  private static final Duration CA_VALIDITY = Duration.ofDays(10 * 365);
  private static final Duration NODE_VALIDITY = Duration.ofDays(2 * 365);

  /** Certificates that nobody renews then fail one region at a time. */
  private static final Duration REGION_EXPIRY_STEP = Duration.ofDays(7);

  /** Exceeds the validity of any node's certificate. */
  private static final Duration MIN_CA_VALIDITY = Duration.ofDays(3 * 365);

  private static final Pattern DNS_NAME =
      Pattern.compile("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]{0,250}");
  private static final Duration CLOCK_TOLERANCE = Duration.ofDays(1);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final SecurityFiles files;
  private final X509Certificate certificate;
  private final PrivateKey key;

  private CertificateAuthority(SecurityFiles files, X509Certificate certificate, PrivateKey key) {
    this.files = files;
    this.certificate = certificate;
    this.key = key;
  }

  /** Generates a CA and writes its certificate and key. */
  public static CertificateAuthority create(SecurityFiles files, UUID clusterId)
      throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeyPair();
    X509Certificate certificate = signCa(new X500Name("CN=Skyway cluster " + clusterId), keys);
    PemFiles.writeKey(files.getCaKey(), keys.getPrivate());
    PemFiles.writeCertificates(files.getCaCertificate(), List.of(certificate));
    return new CertificateAuthority(files, certificate, keys.getPrivate());
  }

  /** Loads the CA that signs, among those that an existing cluster trusts. */
  public static CertificateAuthority load(SecurityFiles files) throws IOException {
    return load(files, files.getCaKey());
  }

  private static CertificateAuthority load(SecurityFiles files, Path keyFile) throws IOException {
    PrivateKey key = PemFiles.readKey(keyFile);
    return new CertificateAuthority(
        files,
        PemFiles.readCertificates(files.getCaCertificate()).stream()
            .filter(certificate -> PemFiles.isKeyOf(key, certificate))
            .findFirst()
            .orElseThrow(() ->
                new IOException(files.getCaCertificate() + " has no certificate of " + keyFile)),
        key);
  }

  public Instant getExpiry() {
    return certificate.getNotAfter().toInstant();
  }

  /**
   * Signs the CA's certificate again if it would expire before new node certificates, and returns
   * whether it did. The name and the key stay, so the old and the new one verify the same nodes.
   */
  public boolean renewIfExpiring() throws IOException, GeneralSecurityException {
    if (getExpiry().isAfter(Instant.now().plus(MIN_CA_VALIDITY))) {
      return false;
    }
    List<X509Certificate> trusted =
        new ArrayList<>(PemFiles.readCertificates(files.getCaCertificate()));
    trusted.set(
        trusted.indexOf(certificate),
        signCa(getName(), new KeyPair(certificate.getPublicKey(), key)));
    PemFiles.writeCertificates(files.getCaCertificate(), trusted);
    return true;
  }

  /**
   * The first step of a replacement: trusts a new CA, which signs nothing yet. It can be repeated.
   */
  public void addNextCa(UUID clusterId) throws IOException, GeneralSecurityException {
    if (Files.exists(files.getNextCaKey())) {
      var _ = load(files, files.getNextCaKey());
      return;
    }
    KeyPair keys = generateKeyPair();
    List<X509Certificate> trusted =
        new ArrayList<>(PemFiles.readCertificates(files.getCaCertificate()));
    // Some verifiers try only the first CA with the issuer's name.
    trusted.add(
        signCa(
            new X500Name("CN=Skyway cluster %s,OU=%016x".formatted(clusterId, RANDOM.nextLong())),
            keys));
    PemFiles.writeCertificates(files.getCaCertificate(), trusted);
    PemFiles.writeKey(files.getNextCaKey(), keys.getPrivate());
  }

  /** The second step: the CA that was added last signs from now on. It can be repeated. */
  public void switchToNextCa(ClusterLayouts layouts) throws IOException, GeneralSecurityException {
    if (Files.exists(files.getNextCaKey())) {
      var _ = load(files, files.getNextCaKey());
      DurableFiles.renameFile(files.getNextCaKey(), files.getCaKey());
    } else if (PemFiles.readCertificates(files.getCaCertificate()).size() == 1) {
      throw RequestException.createInvalid(
          "no new CA is trusted yet; run 'skyway reconfigure ca add' first");
    }
    CertificateAuthority next = load(files);
    next.requireAddedLast();
    next.issueNodeCertificates(layouts);
  }

  /** The last step: ends the trust in all other CAs. */
  public void removeOtherCas(ClusterLayouts layouts) throws IOException {
    for (Topology.Node node : layouts.listNodes()) {
      if (Files.exists(files.getNextCaKey())
          || !PemFiles.isIssuerOf(
              certificate,
              PemFiles.readCertificates(files.getNodeCertificate(node.name())).getFirst())) {
        throw RequestException.createInvalid(
            "node %s has a certificate of the earlier CA; run 'skyway reconfigure ca switch' first",
            node.name());
      }
    }
    requireAddedLast();
    PemFiles.writeCertificates(files.getCaCertificate(), List.of(certificate));
  }

  private void requireAddedLast() throws IOException {
    if (!PemFiles.readCertificates(files.getCaCertificate()).getLast().equals(certificate)) {
      throw RequestException.createInvalid(
          "the key of the last CA in %s is missing, so the earlier CA still signs; run 'skyway reconfigure ca add' again",
          files.getCaCertificate());
    }
  }

  /**
   * Replaces the host names and addresses that later certificates have beside their node's host.
   */
  public void setApiNames(List<String> names) throws IOException {
    requireApiNames(names);
    ClusterFileWriter.writePrivateFile(files.getApiNames(), String.join("\n", names));
  }

  /** Raises {@link RequestException} for a name that no certificate can have. */
  public static void requireApiNames(List<String> names) {
    for (String name : names) {
      if (!IPAddress.isValid(name) && !DNS_NAME.matcher(name).matches()) {
        throw RequestException.createInvalid(
            "the API name is \"%.256s\", expected a host name or an IP address", name);
      }
    }
  }

  /** Writes a new key and certificate for every node, also for those that a change will add. */
  public void issueNodeCertificates(ClusterLayouts layouts)
      throws IOException, GeneralSecurityException {
    issueNodeCertificates(layouts.current().topology());
    issueAddedNodeCertificates(layouts);
  }

  /** Writes a new key and certificate for each node that only the successor has. */
  public void issueAddedNodeCertificates(ClusterLayouts layouts)
      throws IOException, GeneralSecurityException {
    if (layouts.successor() instanceof Layout successor) {
      Topology topology = successor.topology();
      for (int nodeIndex = 0; nodeIndex < topology.nodes().size(); nodeIndex++) {
        if (!layouts.current().hasNode(topology.nodes().get(nodeIndex).name())) {
          issueNodeCertificate(topology, nodeIndex);
        }
      }
    }
  }

  /** Writes a new key and certificate for every node. */
  public void issueNodeCertificates(Topology topology)
      throws IOException, GeneralSecurityException {
    for (int nodeIndex = 0; nodeIndex < topology.nodes().size(); nodeIndex++) {
      issueNodeCertificate(topology, nodeIndex);
    }
  }

  /** Writes a new key and certificate for one node. The expiry depends on its region. */
  public void issueNodeCertificate(Topology topology, int nodeIndex)
      throws IOException, GeneralSecurityException {
    Topology.Node node = topology.nodes().get(nodeIndex);
    writeCertificate(
        node.name(),
        node.host(),
        NODE_VALIDITY.plus(REGION_EXPIRY_STEP.multipliedBy(topology.getRegion(nodeIndex))));
  }

  /** Writes a new key and a certificate, valid for {@code host}, for the node {@code nodeName}. */
  public void issueNodeCertificate(String nodeName, String host)
      throws IOException, GeneralSecurityException {
    writeCertificate(nodeName, host, NODE_VALIDITY);
  }

  private void writeCertificate(String nodeName, String host, Duration validity)
      throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeyPair();
    X500Name subject = X500Name.getInstance(PeerTls.createSubject(nodeName).getEncoded());
    GeneralName[] names =
        Stream.concat(
                Stream.of(host),
                Files.exists(files.getApiNames())
                    ? Files.readAllLines(files.getApiNames()).stream()
                    : Stream.empty())
            .distinct()
            .map(name ->
                new GeneralName(
                    IPAddress.isValid(name) ? GeneralName.iPAddress : GeneralName.dNSName, name))
            .toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder builder =
        createBuilder(getName(), subject, keys.getPublic(), validity)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getPublicKey()))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    PemFiles.writeKey(files.getNodeKey(nodeName), keys.getPrivate());
    PemFiles.writeCertificates(
        files.getNodeCertificate(nodeName), List.of(signCertificate(builder, key)));
  }

  private X500Name getName() {
    return X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
  }

  private static X509Certificate signCa(X500Name name, KeyPair keys)
      throws IOException, GeneralSecurityException {
    return signCertificate(
        createBuilder(name, name, keys.getPublic(), CA_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)),
        keys.getPrivate());
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, PublicKey subjectKey, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, RANDOM),
            Date.from(now.minus(CLOCK_TOLERANCE)),
            Date.from(now.plus(validity)),
            subject,
            subjectKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(subjectKey));
  }

  private static X509Certificate signCertificate(
      X509v3CertificateBuilder builder, PrivateKey issuerKey) throws GeneralSecurityException {
    try {
      return new JcaX509CertificateConverter()
          .getCertificate(
              builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey)));
    } catch (OperatorCreationException error) {
      throw new GeneralSecurityException("cannot sign a certificate", error);
    }
  }
}
