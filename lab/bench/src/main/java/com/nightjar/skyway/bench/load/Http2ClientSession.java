package com.nightjar.skyway.bench.load;

import com.nightjar.skyway.model.Steering;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AsciiString;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The streams of one HTTP/2 connection, which sends the frames of a tick in one buffer. Netty's
 * connection handler visits every open stream whenever the socket's writability changes, so a
 * generator that was behind fell further behind. It is confined to the channel's event loop.
 */
final class Http2ClientSession extends Http2FrameAdapter {
  private static final int RECEIVE_WINDOW_BYTES = 1 << 30;
  private static final int INITIAL_BATCH_BYTES = 32 << 10;
  private static final AsciiString STEERING_HEADER = AsciiString.cached(Steering.HEADER_NAME);

  private static final class Exchange {
    final int streamId;
    final HttpAttempt attempt;
    final ByteArrayOutputStream body = new ByteArrayOutputStream(0);
    int status;
    int sentBytes;
    long grantedBytes;

    Exchange(int streamId, HttpAttempt attempt) {
      this.streamId = streamId;
      this.attempt = attempt;
    }
  }

  private final Channel channel;
  private final AsciiString scheme;
  private final AsciiString authority;
  private final Runnable readinessListener;
  private final DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder();
  private final Map<Integer, Exchange> exchangeByStream = new HashMap<>();
  private @Nullable ByteBuf batch;

  /** The one stream whose body waits for a window. */
  private @Nullable Exchange blockedExchange;

  private int nextStreamId = 1;

  /** It is 0 until the node's settings arrive. */
  private long maxStreamCount;

  private long streamWindowBytes = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
  private long connectionWindowBytes = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
  private int unacknowledgedBytes;
  private boolean hasGoAway;

  /** {@code readinessListener} runs whenever {@link #canOpenStream} may have become true. */
  Http2ClientSession(Channel channel, String authority, Runnable readinessListener) {
    this.channel = channel;
    this.authority = AsciiString.cached(authority);
    this.readinessListener = readinessListener;
    scheme =
        (channel.pipeline().get(SslHandler.class) == null ? HttpScheme.HTTP : HttpScheme.HTTPS)
            .name();
    openBatch().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
    startFrame(Http2FrameTypes.SETTINGS, 0, 0, Http2CodecUtil.SETTING_ENTRY_LENGTH)
        .writeChar(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE)
        .writeInt(RECEIVE_WINDOW_BYTES);
    writeInteger(Http2FrameTypes.WINDOW_UPDATE, 0, RECEIVE_WINDOW_BYTES);
    channel.pipeline().addLast(new FrameDecoder());
  }

  boolean canOpenStream() {
    return channel.isActive()
        && !hasGoAway
        && blockedExchange == null
        && exchangeByStream.size() < maxStreamCount;
  }

  /** Returns whether the node has asked for no more streams. */
  boolean hasGoAway() {
    return hasGoAway;
  }

  void startAttempt(HttpAttempt attempt) {
    Exchange exchange = new Exchange(nextStreamId, attempt);
    nextStreamId += 2;
    exchangeByStream.put(exchange.streamId, exchange);
    attempt.markSent(() -> cancelStream(exchange.streamId));
    Http2Headers headers =
        new DefaultHttp2Headers(false, 8)
            .method(attempt.request.getMethod().asciiName())
            .scheme(scheme)
            .authority(authority)
            .path(attempt.request.target())
            .add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
    attempt.request.headers().forEach(header -> headers.add(header.getKey(), header.getValue()));
    ByteBuf output =
        startFrame(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, exchange.streamId, 0);
    int blockIndex = output.writerIndex();
    try {
      encoder.encodeHeaders(exchange.streamId, headers, output);
    } catch (Http2Exception exception) {
      throw new IllegalStateException("the request's headers cannot be encoded", exception);
    }
    output.setMedium(
        blockIndex - Http2CodecUtil.FRAME_HEADER_LENGTH, output.writerIndex() - blockIndex);
    blockedExchange = exchange;
    sendBody();
  }

  void failStreams(String reason) {
    List.copyOf(exchangeByStream.keySet()).forEach(streamId -> failStream(streamId, reason));
  }

  @Override
  public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings)
      throws Http2Exception {
    if (settings.maxConcurrentStreams() instanceof Long count) {
      maxStreamCount = count;
    } else if (nextStreamId == 1 && maxStreamCount == 0) {
      maxStreamCount = Long.MAX_VALUE;
    }
    if (settings.initialWindowSize() instanceof Integer byteCount) {
      streamWindowBytes = byteCount;
    }
    if (settings.headerTableSize() instanceof Long byteCount) {
      encoder.maxHeaderTableSize(byteCount);
    }
    startFrame(Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0, 0);
  }

  @Override
  public void onWindowUpdateRead(ChannelHandlerContext context, int streamId, int byteCount) {
    if (streamId == Http2CodecUtil.CONNECTION_STREAM_ID) {
      connectionWindowBytes += byteCount;
    } else if (blockedExchange != null && blockedExchange.streamId == streamId) {
      blockedExchange.grantedBytes += byteCount;
    }
  }

  @Override
  public void onPingRead(ChannelHandlerContext context, long data) {
    startFrame(Http2FrameTypes.PING, Http2Flags.ACK, 0, Long.BYTES).writeLong(data);
  }

  @Override
  public void onGoAwayRead(
      ChannelHandlerContext context, int lastStreamId, long errorCode, ByteBuf debugData) {
    hasGoAway = true;
    exchangeByStream.keySet().stream()
        .filter(streamId -> streamId > lastStreamId)
        .toList()
        .forEach(streamId -> failStream(streamId, "the node sent GOAWAY"));
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext context,
      int streamId,
      Http2Headers headers,
      int paddingBytes,
      boolean isEndOfStream) {
    if (exchangeByStream.get(streamId) instanceof Exchange exchange) {
      exchange.status = Integer.parseInt(headers.status().toString());
      exchange.attempt.setSteeringHeader(headers.get(STEERING_HEADER));
      if (isEndOfStream) {
        completeExchange(exchange, new byte[0]);
      }
    }
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext context,
      int streamId,
      ByteBuf data,
      int paddingBytes,
      boolean isEndOfStream) {
    unacknowledgedBytes += data.readableBytes() + paddingBytes;
    if (unacknowledgedBytes >= RECEIVE_WINDOW_BYTES / 2) {
      writeInteger(Http2FrameTypes.WINDOW_UPDATE, 0, unacknowledgedBytes);
      unacknowledgedBytes = 0;
    }
    if (exchangeByStream.get(streamId) instanceof Exchange exchange) {
      byte[] bytes = ByteBufUtil.getBytes(data);
      if (isEndOfStream && exchange.body.size() == 0) {
        completeExchange(exchange, bytes);
      } else {
        exchange.body.writeBytes(bytes);
        if (isEndOfStream) {
          completeExchange(exchange, exchange.body.toByteArray());
        }
      }
    }
    return 0;
  }

  @Override
  public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode) {
    failStream(streamId, "the node reset the stream with error code " + errorCode);
  }

  private void sendBody() {
    while (blockedExchange instanceof Exchange exchange) {
      byte[] body = exchange.attempt.request.body();
      long windowBytes =
          Math.min(
              connectionWindowBytes,
              streamWindowBytes + exchange.grantedBytes - exchange.sentBytes);
      if (windowBytes <= 0) {
        return;
      }
      int byteCount =
          Math.min(
              body.length - exchange.sentBytes,
              Math.clamp(windowBytes, 1, Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE));
      boolean isLast = exchange.sentBytes + byteCount == body.length;
      startFrame(
              Http2FrameTypes.DATA,
              isLast ? Http2Flags.END_STREAM : 0,
              exchange.streamId,
              byteCount)
          .writeBytes(body, exchange.sentBytes, byteCount);
      exchange.sentBytes += byteCount;
      connectionWindowBytes -= byteCount;
      blockedExchange = isLast ? null : exchange;
    }
  }

  private void completeExchange(Exchange exchange, byte[] body) {
    if (exchange.equals(blockedExchange)) {
      cancelStream(exchange.streamId);
    }
    removeExchange(exchange.streamId);
    exchange.attempt.completeAttempt(exchange.status, body);
  }

  private void failStream(int streamId, String reason) {
    if (removeExchange(streamId) instanceof Exchange exchange) {
      exchange.attempt.failAttempt(reason);
    }
  }

  private void cancelStream(int streamId) {
    if (removeExchange(streamId) != null && channel.isActive()) {
      writeInteger(Http2FrameTypes.RST_STREAM, streamId, (int) Http2Error.CANCEL.code());
      channel.eventLoop().execute(readinessListener);
    }
  }

  private @Nullable Exchange removeExchange(int streamId) {
    if (blockedExchange != null && blockedExchange.streamId == streamId) {
      blockedExchange = null;
    }
    return exchangeByStream.remove(streamId);
  }

  private void writeInteger(byte type, int streamId, int value) {
    startFrame(type, 0, streamId, Integer.BYTES).writeInt(value);
  }

  private ByteBuf startFrame(byte type, int flags, int streamId, int payloadBytes) {
    return openBatch()
        .writeInt(payloadBytes << Byte.SIZE | type)
        .writeByte(flags)
        .writeInt(streamId);
  }

  private ByteBuf openBatch() {
    if (batch == null) {
      ByteBuf frames = channel.alloc().directBuffer(INITIAL_BATCH_BYTES);
      batch = frames;
      channel
          .eventLoop()
          .execute(() -> {
            batch = null;
            var _ = channel.writeAndFlush(frames);
          });
    }
    return batch;
  }

  private final class FrameDecoder extends ByteToMessageDecoder {
    private final DefaultHttp2FrameReader reader = new DefaultHttp2FrameReader();

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
        throws Http2Exception {
      reader.readFrame(context, input, Http2ClientSession.this);
      sendBody();
      readinessListener.run();
      if (hasGoAway && exchangeByStream.isEmpty()) {
        var _ = context.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      failStreams(cause.toString());
      var _ = context.close();
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
      reader.close();
    }
  }
}
