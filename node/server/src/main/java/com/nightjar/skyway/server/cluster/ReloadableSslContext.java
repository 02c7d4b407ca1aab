package com.nightjar.skyway.server.cluster;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSessionContext;

/** A TLS context whose new connections use the present content of its PEM files. */
public final class ReloadableSslContext extends SslContext {
  private record LoadedContext(SslContext context, Instant caExpiry, Instant certificateExpiry) {}

  private final ReloadableValue<LoadedContext> loaded;

  public ReloadableSslContext(
      Path caCertificate, Path certificate, Path key, ReloadableValue.Loader<SslContext> loader)
      throws IOException {
    loaded =
        new ReloadableValue<>(
            () -> List.of(caCertificate, certificate, key),
            () -> {
              Instant certificateExpiry = CertificateAuthority.readExpiry(certificate);
              requireMatchingKey(certificate, key);
              return new LoadedContext(
                  loader.loadValue(),
                  CertificateAuthority.readExpiry(caCertificate),
                  certificateExpiry);
            });
  }

  /**
   * Refuses a key that does not belong to the certificate, which Netty notices only in a handshake.
   */
  private static void requireMatchingKey(Path certificate, Path key) throws IOException {
    try (InputStream input = Files.newInputStream(certificate)) {
      PublicKey publicKey =
          CertificateFactory.getInstance("X.509").generateCertificate(input).getPublicKey();
      PrivateKey privateKey =
          KeyFactory.getInstance(publicKey.getAlgorithm())
              .generatePrivate(
                  new PKCS8EncodedKeySpec(toPrivateKey(key.toFile(), null).getEncoded()));
      Signature signature =
          Signature.getInstance(
              privateKey.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA");
      signature.initSign(privateKey);
      byte[] signed = signature.sign();
      signature.initVerify(publicKey);
      if (!signature.verify(signed)) {
        throw new IOException(key + " is not the key of " + certificate);
      }
    } catch (GeneralSecurityException exception) {
      throw new IOException(
          "cannot use %s with %s: %s".formatted(certificate, key, exception), exception);
    }
  }

  /** See {@link ReloadableValue#reloadIfChanged}. */
  public void reloadIfChanged() {
    loaded.reloadIfChanged();
  }

  /** Returns the expiry of the CA certificate in use, which the file may no longer have. */
  public Instant getCaExpiry() {
    return loaded.get().caExpiry();
  }

  /** Returns the expiry of the own certificate in use, which the file may no longer have. */
  public Instant getCertificateExpiry() {
    return loaded.get().certificateExpiry();
  }

  @Override
  public boolean isClient() {
    return loaded.get().context().isClient();
  }

  @Override
  public List<String> cipherSuites() {
    return loaded.get().context().cipherSuites();
  }

  @Override
  @SuppressWarnings("deprecation") // The method is abstract, and gRPC calls it.
  public io.netty.handler.ssl.ApplicationProtocolNegotiator applicationProtocolNegotiator() {
    return loaded.get().context().applicationProtocolNegotiator();
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator) {
    return loaded.get().context().newEngine(allocator);
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator, String peerHost, int peerPort) {
    return loaded.get().context().newEngine(allocator, peerHost, peerPort);
  }

  /** BoringSSL's own handler processes several records in one call, unlike the inherited one. */
  @Override
  public SslHandler newHandler(ByteBufAllocator allocator, Executor taskExecutor) {
    return loaded.get().context().newHandler(allocator, taskExecutor);
  }

  @Override
  public SSLSessionContext sessionContext() {
    return loaded.get().context().sessionContext();
  }
}
