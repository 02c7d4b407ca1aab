package com.nightjar.skyway.server.cluster;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSessionContext;
import javax.security.auth.x500.X500Principal;

/** A TLS context whose new connections use the present content of its PEM files. */
public final class ReloadableSslContext extends SslContext {
  private record LoadedContext(SslContext context, Instant caExpiry, X509Certificate certificate) {}

  private final ReloadableValue<LoadedContext> loaded;

  public ReloadableSslContext(
      Path caCertificate, Path certificate, Path key, ReloadableValue.Loader<SslContext> loader)
      throws IOException {
    X500Principal subject =
        PemFiles.readCertificates(certificate).getFirst().getSubjectX500Principal();
    AtomicBoolean isReload = new AtomicBoolean();
    loaded =
        new ReloadableValue<>(
            () -> List.of(caCertificate, certificate, key),
            () -> {
              List<X509Certificate> chain = PemFiles.readCertificates(certificate);
              X509Certificate own = chain.getFirst();
              // Netty notices each of these faults only in a handshake.
              if (!PemFiles.isKeyOf(PemFiles.readKey(key), own)) {
                throw new IOException(key + " is not the key of " + certificate);
              }
              Instant caExpiry =
                  PemFiles.readCertificates(caCertificate).stream()
                      .filter(ca -> PemFiles.isIssuerOf(ca, chain.getLast()))
                      .map(ca -> ca.getNotAfter().toInstant())
                      .max(Comparator.naturalOrder())
                      .orElse(Instant.EPOCH);
              // A start has nothing better to keep, and its clock may be wrong.
              if (isReload.getAndSet(true)) {
                requireUsable(certificate, own, subject, caExpiry);
              }
              return new LoadedContext(loader.loadValue(), caExpiry, own);
            });
  }

  private static void requireUsable(
      Path file, X509Certificate certificate, X500Principal subject, Instant caExpiry)
      throws IOException {
    if (!certificate.getSubjectX500Principal().equals(subject)) {
      throw new IOException(
          "%s is for %s, expected %s"
              .formatted(file, certificate.getSubjectX500Principal(), subject));
    }
    if (caExpiry.isBefore(Instant.now())) {
      throw new IOException("the CA of %s is not trusted, or has expired".formatted(file));
    }
    try {
      certificate.checkValidity();
    } catch (CertificateException error) {
      throw new IOException("%s is not valid now: %s".formatted(file, error.getMessage()), error);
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
    return loaded.get().certificate().getNotAfter().toInstant();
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
