package com.nightjar.skyway.server.transport;

import java.nio.ByteBuffer;
import javax.crypto.Cipher;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLKeyException;

/**
 * Encrypts datagrams with secrets that are exported from a mutual TLS connection (RFC 8446, section
 * 7.5), one for each direction. The record number is the nonce, and the connection id selects the
 * key, so a change of either fails the authentication.
 *
 * <p>The high bits of a record number are its <i>epoch</i>, and each epoch has its own key. As in
 * RFC 9147, section 8, a receiver advances only for an authentic record, and keeps the previous key
 * for reordered ones. The limits of its section 4.5.3 hold.
 */
final class AeadProtection implements RecordProtection {
  static final int EPOCH_SHIFT = 23;

  /** After so many forgeries nothing is accepted, and the link falls back to TCP. */
  private static final long MAX_FAILURE_COUNT = 1L << 36;

  private static final String EXPORTER_LABEL = "EXPORTER-skyway-datagram";

  private TrafficKey sendKey;
  private long sendEpoch;
  private TrafficKey previousReceiveKey;
  private TrafficKey receiveKey;
  private TrafficKey nextReceiveKey;
  private long receiveEpoch;
  private long failureCount;

  AeadProtection(byte[] sendSecret, byte[] receiveSecret) {
    sendKey = new TrafficKey(sendSecret);
    receiveKey = new TrafficKey(receiveSecret);
    previousReceiveKey = receiveKey;
    nextReceiveKey = receiveKey.deriveNextKey();
  }

  /** Must be called at most once for {@code engine}, or nonces would repeat. */
  static AeadProtection exportKeys(SSLEngine engine) {
    boolean isClient = engine.getUseClientMode();
    return new AeadProtection(exportSecret(engine, isClient), exportSecret(engine, !isClient));
  }

  @Override
  public void sealPacket(long recordNumber, ByteBuffer packet, ByteBuffer output) {
    if (recordNumber >>> EPOCH_SHIFT > sendEpoch) {
      sendKey = sendKey.deriveNextKey();
      sendEpoch++;
    }
    sendKey.applyCipher(Cipher.ENCRYPT_MODE, recordNumber, packet, output);
  }

  @Override
  public boolean openPacket(long recordNumber, ByteBuffer sealed, ByteBuffer output) {
    long epochOffset = (recordNumber >>> EPOCH_SHIFT) - receiveEpoch;
    if (Math.abs(epochOffset) > 1 || failureCount == MAX_FAILURE_COUNT) {
      return false;
    }
    TrafficKey key =
        epochOffset == 0 ? receiveKey : epochOffset < 0 ? previousReceiveKey : nextReceiveKey;
    if (!key.applyCipher(Cipher.DECRYPT_MODE, recordNumber, sealed, output)) {
      failureCount++;
      return false;
    }
    if (epochOffset > 0) {
      previousReceiveKey = receiveKey;
      receiveKey = nextReceiveKey;
      nextReceiveKey = receiveKey.deriveNextKey();
      receiveEpoch++;
    }
    return true;
  }

  private static byte[] exportSecret(SSLEngine engine, boolean isFromClient) {
    byte[] context = {(byte) (isFromClient ? 0 : 1)};
    try {
      return ((ExtendedSSLSession) engine.getSession())
          .exportKeyingMaterialData(EXPORTER_LABEL, context, TrafficKey.SECRET_BYTES);
    } catch (SSLKeyException error) {
      throw new IllegalStateException("the TLS session exports no keying material", error);
    }
  }
}
