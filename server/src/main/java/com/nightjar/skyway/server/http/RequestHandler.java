package com.nightjar.skyway.server.http;

import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.service.Failures;
import com.nightjar.skyway.server.service.MemoryBudget;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the requests of one HTTP/1.1 connection or HTTP/2 stream, one at a time. While a request
 * is in progress, a pipelined one stops further reads. It is confined to the channel's event loop.
 */
final class RequestHandler extends ChannelInboundHandlerAdapter {
  /**
   * After a refusal the rest of the request is discarded for this long: a reset could lose the
   * answer.
   */
  private static final long LINGER_SECONDS = 5;

  private enum State {
    RECEIVING,
    RESPONDING,
    /** A request was refused before its end, and the channel is about to close. */
    DISCARDING
  }

  private final Router router;
  private final IdleTimeout timeout;
  private final RequestBody body;
  private final Queue<HttpObject> pipelinedMessages = new ArrayDeque<>(0);
  private State state = State.RECEIVING;
  private @Nullable HttpRequest head;
  private @Nullable BodyStream openStream;
  private boolean isKeepAlive;
  private boolean isDraining;
  private boolean isInputShutDown;

  RequestHandler(Router router, MemoryBudget requestBudget, IdleTimeout timeout) {
    this.router = router;
    this.timeout = timeout;
    this.body = new RequestBody(requestBudget);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!(message instanceof HttpObject httpMessage) || state == State.DISCARDING) {
      ReferenceCountUtil.release(message);
    } else if (state == State.RESPONDING) {
      pipelinedMessages.add(httpMessage);
      context.channel().config().setAutoRead(false);
    } else {
      receiveMessage(context, httpMessage);
    }
  }

  /** A client may close its output after its last request, and still gets every answer. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      isInputShutDown = true;
      if (state != State.RESPONDING) {
        var _ = context.close();
      }
    }
    context.fireUserEventTriggered(event);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    state = State.DISCARDING;
    body.releaseBody();
    closeStream();
    pipelinedMessages.forEach(ReferenceCountUtil::release);
    pipelinedMessages.clear();
  }

  private void receiveMessage(ChannelHandlerContext context, HttpObject message) {
    try {
      if (message.decoderResult().isFailure()) {
        throw RequestException.createInvalid(
            "the HTTP request is malformed: %.200s",
            String.valueOf(message.decoderResult().cause().getMessage()));
      }
      if (message instanceof HttpRequest request) {
        receiveHead(context, request);
      }
      if (message instanceof HttpContent content) {
        body.appendContent(content.content());
      }
    } catch (RequestException exception) {
      refuseRequest(context, exception);
      return;
    } finally {
      ReferenceCountUtil.release(message);
    }
    if (message instanceof LastHttpContent && head != null) {
      HttpRequest request = head;
      head = null;
      state = State.RESPONDING;
      awaitResult(
          context,
          router.handleRequest(request, body.takeBytes(), context.executor()),
          (response, failure) -> sendResponse(context, router.completeResponse(response, failure)));
    }
  }

  private void receiveHead(ChannelHandlerContext context, HttpRequest request) {
    head = request;
    isKeepAlive =
        request.protocolVersion().equals(HttpVersion.HTTP_1_1) && HttpUtil.isKeepAlive(request);
    RequestBody.requireLengthWithinLimit(HttpUtil.getContentLength(request, 0L));
    if (HttpUtil.is100ContinueExpected(request)) {
      var _ =
          context.writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void refuseRequest(ChannelHandlerContext context, RequestException exception) {
    state = State.DISCARDING;
    body.releaseBody();
    context.channel().config().setAutoRead(true);
    var _ = context.writeAndFlush(router.completeResponse(null, exception).createMessage(false));
    var _ = context.executor().schedule(() -> context.close(), LINGER_SECONDS, TimeUnit.SECONDS);
  }

  private void sendResponse(ChannelHandlerContext context, Response response) {
    body.releaseBody();
    openStream = response.stream();
    if (state == State.DISCARDING) {
      closeStream();
      return;
    }
    context
        .writeAndFlush(response.createMessage(isKeepAlive))
        .addListener(write -> continueResponse(context, write));
  }

  /** Requests the next chunk only when the previous one is written, which bounds memory. */
  private void continueResponse(ChannelHandlerContext context, Future<?> write) {
    if (!write.isSuccess()) {
      var _ = context.close();
    } else if (openStream == null) {
      finishResponse(context);
    } else {
      awaitResult(
          context, openStream.readChunk(), (chunk, failure) -> sendChunk(context, chunk, failure));
    }
  }

  private void sendChunk(
      ChannelHandlerContext context,
      BodyStream.@Nullable Chunk chunk,
      @Nullable Throwable failure) {
    if (chunk == null) {
      // The status line is sent, so only an incomplete body can report the failure.
      context
          .pipeline()
          .fireExceptionCaught(Failures.getRequestException(Objects.requireNonNull(failure)));
      return;
    }
    if (chunk.isLast()) {
      closeStream();
    }
    context
        .writeAndFlush(chunk.createMessage())
        .addListener(write -> continueResponse(context, write));
  }

  private void finishResponse(ChannelHandlerContext context) {
    if (context.channel() instanceof Http2StreamChannel || state == State.DISCARDING) {
      return;
    }
    if (!isKeepAlive) {
      var _ = context.close();
      return;
    }
    state = State.RECEIVING;

    // A request that is answered at once returns here; the outer call continues the loop.
    if (!isDraining) {
      isDraining = true;
      while (state == State.RECEIVING && !pipelinedMessages.isEmpty()) {
        receiveMessage(context, pipelinedMessages.remove());
      }
      isDraining = false;
      if (!isInputShutDown) {
        context
            .channel()
            .config()
            .setAutoRead(pipelinedMessages.isEmpty() || state == State.DISCARDING);
      } else if (state != State.RESPONDING) {
        var _ = context.close();
      }
    }
  }

  /** Runs {@code handler} on the event loop. The client is not idle while it waits. */
  private <T> void awaitResult(
      ChannelHandlerContext context,
      CompletableFuture<T> result,
      BiConsumer<@Nullable T, @Nullable Throwable> handler) {
    timeout.suspendTimer();
    var _ =
        result.handle((value, failure) -> {
          Runnable delivery =
              () -> {
                timeout.resumeTimer();
                handler.accept(value, failure);
              };
          if (context.executor().inEventLoop()) {
            delivery.run();
          } else {
            context.executor().execute(delivery);
          }
          return true;
        });
  }

  private void closeStream() {
    if (openStream != null) {
      openStream.close();
      openStream = null;
    }
  }
}
