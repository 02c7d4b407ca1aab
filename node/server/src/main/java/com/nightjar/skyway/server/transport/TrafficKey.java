package com.nightjar.skyway.server.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * The AES-128-GCM key of one direction and epoch. The key, the nonces and the next secret are
 * derived as in RFC 8446, sections 5.3, 7.2 and 7.3, but with labels of their own.
 */
final class TrafficKey {
  static final int SECRET_BYTES = 32;

  private static final int KEY_BYTES = 16;
  private static final int NONCE_BYTES = 12;
  private static final int COUNTER_OFFSET = NONCE_BYTES - Long.BYTES;

  private final SecretKey secret;
  private final SecretKey key;
  private final ByteBuffer nonce;
  private final long counterMask;
  private final Cipher cipher;

  TrafficKey(byte[] secretBytes) {
    secret = new SecretKeySpec(secretBytes, "Generic");
    key = new SecretKeySpec(expandSecret(secret, "key", KEY_BYTES), "AES");
    nonce = ByteBuffer.wrap(expandSecret(secret, "iv", NONCE_BYTES));
    counterMask = nonce.getLong(COUNTER_OFFSET);
    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException error) {
      throw new IllegalStateException("the JDK lacks AES-GCM", error);
    }
  }

  TrafficKey deriveNextKey() {
    return new TrafficKey(expandSecret(secret, "traffic upd", SECRET_BYTES));
  }

  /**
   * Appends the encryption or decryption of {@code input}, whose position stays unchanged, to
   * {@code output}. Returns false if a decryption finds a wrong tag.
   */
  boolean applyCipher(int cipherMode, long recordNumber, ByteBuffer input, ByteBuffer output) {
    nonce.putLong(COUNTER_OFFSET, counterMask ^ recordNumber);
    try {
      cipher.init(
          cipherMode,
          key,
          new GCMParameterSpec(RecordProtection.TAG_BYTES * Byte.SIZE, nonce.array()));
      int length =
          cipher.doFinal(
              input.array(),
              input.position(),
              input.remaining(),
              output.array(),
              output.position());
      output.position(output.position() + length);
      return true;
    } catch (AEADBadTagException _) {
      return false;
    } catch (GeneralSecurityException error) {
      throw new IllegalStateException("AES-GCM failed for record " + recordNumber, error);
    }
  }

  private static byte[] expandSecret(SecretKey secret, String label, int length) {
    byte[] info = ("skyway datagram " + label).getBytes(US_ASCII);
    try {
      return KDF.getInstance("HKDF-SHA256")
          .deriveData(HKDFParameterSpec.expandOnly(secret, info, length));
    } catch (GeneralSecurityException error) {
      throw new IllegalStateException("HKDF-SHA256 failed for the label " + label, error);
    }
  }
}
