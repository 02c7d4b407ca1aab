package com.nightjar.skyway.server.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/** Reads, writes and compares certificates and keys. */
final class PemFiles {
  private PemFiles() {}

  /** Returns at least one certificate. */
  static List<X509Certificate> readCertificates(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw new IOException(file + " holds no PEM certificate");
      }
      return certificates;
    } catch (CertificateException error) {
      throw new IOException(file + " does not hold PEM certificates: " + error.getMessage(), error);
    }
  }

  static void writeCertificates(Path file, List<X509Certificate> certificates) throws IOException {
    ClusterFileWriter.writePublicFile(file, encodePem(certificates));
  }

  static PrivateKey readKey(Path file) throws IOException {
    try (Reader reader = Files.newBufferedReader(file);
        PEMParser parser = new PEMParser(reader)) {
      if (!(parser.readObject() instanceof PrivateKeyInfo key)) {
        throw new IOException(file + " does not hold a PKCS#8 PEM key");
      }
      return new JcaPEMKeyConverter().getPrivateKey(key);
    }
  }

  static void writeKey(Path file, PrivateKey key) throws IOException {
    ClusterFileWriter.writePrivateFile(file, encodePem(List.of(new JcaPKCS8Generator(key, null))));
  }

  static boolean isKeyOf(PrivateKey key, X509Certificate certificate) {
    try {
      Signature signature =
          Signature.getInstance(
              key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA");
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      return signature.verify(signed);
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  static boolean isIssuerOf(X509Certificate issuer, X509Certificate certificate) {
    try {
      certificate.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  private static String encodePem(List<?> values) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      for (Object value : values) {
        writer.writeObject(value);
      }
    }
    return text.toString();
  }
}
