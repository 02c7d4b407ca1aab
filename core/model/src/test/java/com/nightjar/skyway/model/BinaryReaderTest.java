package com.nightjar.skyway.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class BinaryReaderTest {
  @Test
  void readsVarintsOfEveryLengthAtEveryOffset() {
    for (int shift = 0; shift < Long.SIZE; shift++) {
      for (int offset = 0; offset < 10; offset++) {
        long value = 0xb7e1_5162_8aed_2a6bL >>> shift;
        byte[] varint = new BinaryWriter(1).writeVarint(value).toByteArray();
        byte[] bytes = new byte[offset + varint.length];
        Arrays.fill(bytes, (byte) -1);
        System.arraycopy(varint, 0, bytes, offset, varint.length);
        BinaryReader reader = new BinaryReader(bytes, offset, bytes.length);

        assertThat(reader.readVarint()).isEqualTo(value);
        assertThat(reader.hasRemaining()).isFalse();
        assertThatThrownBy(new BinaryReader(bytes, offset, bytes.length - 1)::readVarint)
            .isInstanceOf(MalformedDataException.class);
      }
    }
  }

  @Test
  void rejectsVarintOfElevenBytes() {
    byte[] bytes = new byte[12];
    Arrays.fill(bytes, 0, 10, (byte) -1);

    assertThatThrownBy(new BinaryReader(bytes)::readVarint)
        .isInstanceOf(MalformedDataException.class);
  }
}
