package com.nightjar.skyway.model;

import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * One thread's buffer and SHA-256 state for computing ids. Creating them costs more than hashing a
 * plan does. No result depends on an earlier use.
 */
final class PlanHasher {
  private static final int HASH_BYTES = 32;
  private static final ThreadLocal<PlanHasher> INSTANCE = ThreadLocal.withInitial(PlanHasher::new);

  private final BinaryWriter input = new BinaryWriter(1024);
  private final ByteBuffer hash = ByteBuffer.allocate(HASH_BYTES);
  private final MessageDigest digest;

  private PlanHasher() {
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("every Java platform provides SHA-256", exception);
    }
  }

  static PlanHasher getInstance() {
    return INSTANCE.get();
  }

  /** Returns the emptied writer whose bytes {@link #hashInput} reads. */
  BinaryWriter startInput() {
    input.clear();
    return input;
  }

  void hashInput() {
    hashBytes(input.getBuffer(), 0, input.getByteCount());
  }

  @SuppressWarnings("ByteBufferBackingArray") // The buffer is allocated here, at offset 0.
  void hashBytes(byte[] bytes, int offset, int byteCount) {
    digest.update(bytes, offset, byteCount);
    try {
      digest.digest(hash.array(), 0, HASH_BYTES);
    } catch (DigestException exception) {
      throw new IllegalStateException("SHA-256 has " + HASH_BYTES + " bytes", exception);
    }
  }

  /** Returns the big-endian 64-bit word at {@code wordIndex} of the latest hash. */
  long getHashWord(int wordIndex) {
    return hash.getLong(wordIndex * Long.BYTES);
  }
}
