package com.nightjar.skyway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.IllegalFormatException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the HPACK codecs with Netty's, on seeded connections. */
final class HpackTest {
  private static final int CONNECTION_COUNT = Integer.getInteger("skyway.fuzz.cases", 1500);
  private static final int MAX_TABLE_BYTES = 64 << 10;
  private static final List<String> NAMES =
      List.of("authorization", "authorization", "skyway-session", "origin", "accept", "x-other");
  private static final List<String> SUSPECT_NAMES =
      List.of("Upper", "connection", "te", "a b", ":path", ":unknown");

  private final SplittableRandom random = new SplittableRandom(1);
  private final HpackTokenCache tokens = new HpackTokenCache();

  /** Half of them differ only before the last bytes, which select the entry of the cache. */
  private final List<String> values =
      Stream.generate(
              () -> createText(600, '!', '~') + (random.nextBoolean() ? "" : "s".repeat(20)))
          .limit(200)
          .toList();

  @Test
  void decodesAndRefusesWhatNettyDoes() throws Http2Exception {
    Map<String, Integer> countByOutcome = new TreeMap<>();
    for (int connection = 0; connection < CONNECTION_COUNT; connection++) {
      DefaultHttp2HeadersEncoder encoder =
          new DefaultHttp2HeadersEncoder(
              (_, _) -> random.nextInt(8) == 0, true, 16, random.nextBoolean() ? 0 : 100);
      DefaultHttp2HeadersDecoder reference =
          new DefaultHttp2HeadersDecoder(true, HpackDecoder.MAX_DECODED_BYTES);
      reference.maxHeaderTableSize(MAX_TABLE_BYTES);
      HpackDecoder decoder = new HpackDecoder(tokens);
      decoder.permitTableBytes(MAX_TABLE_BYTES);
      String expected = "";
      for (int request = 0; request < 100 && !expected.equals("connection error"); request++) {
        if (random.nextInt(30) == 0) {
          encoder.maxHeaderTableSize(random.nextInt(MAX_TABLE_BYTES) >> random.nextInt(12));
        }
        ByteBuf buffer = Unpooled.buffer();
        encoder.encodeHeaders(1, createRequest(), buffer);
        byte[] block = ByteBufUtil.getBytes(buffer);
        if (random.nextInt(20) == 0) {
          block[random.nextInt(Math.min(block.length, 1 << random.nextInt(12)))] ^=
              (byte) (1 << random.nextInt(Byte.SIZE));
        }
        expected = decodeWithNetty(reference, block);
        if (expected == null) {
          break;
        }
        assertThat(decodeBlock(decoder, block)).as(ByteBufUtil.hexDump(block)).isEqualTo(expected);
        countByOutcome.merge(expected.endsWith(" error") ? expected : "valid", 1, Integer::sum);
      }
    }
    assertThat(countByOutcome)
        .hasSize(3)
        .allSatisfy((_, count) -> assertThat(count).isGreaterThan(CONNECTION_COUNT / 4));
  }

  @Test
  void hasNettysStaticTable() throws Http2Exception {
    assertThat(HpackField.STATIC_TABLE).hasSize(61);
    for (int index = 1; index <= 61; index++) {
      HpackField field = HpackField.STATIC_TABLE.get(index - 1);
      Http2Headers headers =
          new DefaultHttp2HeadersDecoder(false)
              .decodeHeaders(1, Unpooled.buffer().writeByte(0x80 | index));
      assertThat(headers.get(field.name().text())).hasToString(field.value());
    }
  }

  @Test
  void encodesResponsesThatNettyReadsAtEveryTableSize() throws Http2Exception {
    HpackEncoder encoder = new HpackEncoder();
    DefaultHttp2HeadersDecoder reference = new DefaultHttp2HeadersDecoder(true);
    for (int index = 0; index < 2000; index++) {
      while (random.nextInt(10) == 0) {
        int tableBytes = random.nextInt(128);
        reference.maxHeaderTableSize(tableBytes);
        encoder.setMaxTableBytes(tableBytes);
      }
      int status = random.nextBoolean() ? 200 : random.nextInt(100, 600);
      String type = random.nextInt(4) == 0 ? "text/css" : "application/json";
      String value = values.get(random.nextInt(values.size()));
      int length = random.nextInt(2000);
      ByteBuf block = Unpooled.buffer();
      encoder.writeStatus(status, block);
      encoder.writeHeaders(
          Response.createComplete(status, type, new byte[length]).addHeader("x-other", value),
          block);

      assertThat(reference.decodeHeaders(1, block))
          .map(header -> header.getKey() + "=" + header.getValue())
          .containsExactly(
              ":status=" + status,
              "content-type=" + type,
              "x-other=" + value,
              "content-length=" + length);
    }
  }

  private Http2Headers createRequest() {
    Http2Headers headers =
        new DefaultHttp2Headers(false).method("POST").scheme("https").path("/v1/plans");
    for (int count = random.nextInt(6); count > 0; count--) {
      List<String> names = random.nextInt(50) == 0 ? SUSPECT_NAMES : NAMES;
      headers.add(
          names.get(random.nextInt(names.size())),
          switch (random.nextInt(20)) {
            case 0 -> createText(20, '\0', '\u00ff');
            case 1, 2, 3 -> createText(20, ' ', '~');
            default -> values.get(random.nextInt(values.size()));
          });
    }
    return headers;
  }

  private String createText(int maxLength, char first, char last) {
    return random
        .ints(random.nextInt(maxLength), first, last + 1)
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }

  private static String decodeWithNetty(DefaultHttp2HeadersDecoder decoder, byte[] block) {
    try {
      Http2Headers headers = decoder.decodeHeaders(1, Unpooled.wrappedBuffer(block));
      // Netty leaves these checks of a request to its caller.
      return headers.status() != null
              || headers.getAll("content-length").stream().distinct().count() > 1
          ? "stream error"
          : formatHeaders(header -> Objects.toString(headers.get(header.getName()), null));
    } catch (Http2Exception exception) {
      // Netty abandons a block when the message for an invalid name contains a percent sign.
      return exception.getCause() instanceof IllegalFormatException
          ? null
          : describeError(exception);
    }
  }

  private static String decodeBlock(HpackDecoder decoder, byte[] block) {
    try {
      var _ = decoder.decodeHeaders(1, Unpooled.wrappedBuffer(block));
      return formatHeaders(decoder.takeFields());
    } catch (Http2Exception exception) {
      return describeError(exception);
    }
  }

  private static String formatHeaders(RequestHead.HeaderLookup headers) {
    return RequestHeader.ALL.stream().map(headers::findValue).toList().toString();
  }

  private static String describeError(Http2Exception exception) {
    return exception.error() == Http2Error.COMPRESSION_ERROR ? "connection error" : "stream error";
  }
}
