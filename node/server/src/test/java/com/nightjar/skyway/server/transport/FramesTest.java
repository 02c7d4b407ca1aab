package com.nightjar.skyway.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.server.transport.Frames.Frame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.Optional;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

final class FramesTest {
  @Property(seed = "1")
  void decodesWhatWasEncoded(@ForAll MessageCategory category, @ForAll byte[] payload) {
    assertThat(decodeFrame(encodeFrame(category, payload)))
        .contains(new Frame(category.ordinal(), ByteBuffer.wrap(payload)));
  }

  @Property(seed = "2")
  void neverDeliversFrameWithFlippedBit(
      @ForAll byte[] payload, @ForAll @IntRange(max = 1_000_000) int bitIndex) {
    byte[] bytes = encodeFrame(MessageCategory.LIVE, payload);
    int byteIndex = bitIndex / 8 % bytes.length;
    bytes[byteIndex] = (byte) (bytes[byteIndex] ^ (1 << (bitIndex % 8)));
    assertThat(decodeFrame(bytes)).isEmpty();
  }

  @Property(seed = "3")
  void neverDeliversRandomBytes(@ForAll byte[] bytes) {
    assertThat(decodeFrame(bytes)).isEmpty();
  }

  @Test
  void refusesOversizedLengthBeforeThePayloadArrives() {
    ByteBuf header = Unpooled.buffer().writeInt(1_000).writeZero(Frames.HEADER_BYTES);
    assertThatThrownBy(() -> Frames.hasFrame(header, 999)).hasMessageContaining("length 1000");
  }

  @Property(seed = "4")
  void refusesDamagedLengthBeforeThePayloadArrives(@ForAll @IntRange(max = 31) int bitIndex) {
    ByteBuf frame = Unpooled.wrappedBuffer(encodeFrame(MessageCategory.LIVE, new byte[100]));
    frame.setInt(0, frame.getInt(0) ^ (1 << bitIndex));
    assertThatThrownBy(() -> Frames.hasFrame(frame, Frames.MAX_PAYLOAD_BYTES))
        .isInstanceOf(CorruptedFrameException.class);
  }

  private static byte[] encodeFrame(MessageCategory category, byte[] payload) {
    ByteBuf frame = Frames.encodeFrame(category.ordinal(), ByteBuffer.wrap(payload));
    byte[] bytes = ByteBufUtil.getBytes(frame);
    frame.release();
    return bytes;
  }

  /** Returns nothing for an incomplete or refused frame. Any other exception fails the test. */
  private static Optional<Frame> decodeFrame(byte[] bytes) {
    ByteBuf input = Unpooled.wrappedBuffer(bytes);
    try {
      return Frames.hasFrame(input, Frames.MAX_PAYLOAD_BYTES)
          ? Optional.of(Frames.decodeFrame(input))
          : Optional.empty();
    } catch (CorruptedFrameException refusal) {
      return Optional.empty();
    }
  }
}
