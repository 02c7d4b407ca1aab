package com.nightjar.skyway.server.http;

import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.service.Sockets;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Serves the requests of one HTTP/1.1 connection, one at a time. While a request is in progress, a
 * pipelined one stops further reads. It is confined to the channel's event loop.
 *
 * <p>The response encoder follows this handler in the pipeline. So a message written to the channel
 * is encoded, and a buffer written to the handler's context is sent as it is.
 */
final class Http1Handler extends ChannelInboundHandlerAdapter {
  /** A connection is closed if more requests than this are unanswered. */
  private static final int MAX_PIPELINE_DEPTH = 128;

  private final Router router;
  private final IdleTimeout timeout;
  private final Queue<HttpObject> pipelinedMessages = new ArrayDeque<>(0);
  private final ExchangeBudget pipelineBudget;
  private long pipelinedFieldBytes;
  private int pipelinedRequestCount;
  private @Nullable Exchange exchange;
  private boolean isReadingPaused;
  private boolean isDraining;
  private boolean isInputShutDown;
  private boolean isNodeStopping;

  Http1Handler(Router router, IdleTimeout timeout) {
    this.router = router;
    this.timeout = timeout;
    pipelineBudget = new ExchangeBudget(router.createLease(), () -> false);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!(message instanceof HttpObject httpMessage) || isDiscarding()) {
      ReferenceCountUtil.release(message);
    } else if (!isResponding()) {
      receiveMessage(context, httpMessage);
    } else {
      pipelinedMessages.add(httpMessage);
      setReadingPaused(context, true);
      chargeFields(context, httpMessage);
      if (message instanceof HttpRequest && ++pipelinedRequestCount >= MAX_PIPELINE_DEPTH) {
        var _ = context.close();
      }
    }
  }

  /** No later handler needs this event. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {}

  /** A client may close its output after its last request, and still gets every answer. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof DrainEvent) {
      isNodeStopping = true;
    } else if (event instanceof ChannelInputShutdownEvent) {
      isInputShutDown = true;
      if (!isResponding()) {
        var _ = context.close();
      }
    }
    context.fireUserEventTriggered(event);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (exchange != null) {
      exchange.cancelExchange();
    }
    pipelinedMessages.forEach(ReferenceCountUtil::release);
    pipelinedMessages.clear();
    pipelineBudget.releaseBytes();
  }

  /**
   * The token of a pipelined request is not checked yet. The charge lasts until the queue is empty.
   */
  private void chargeFields(ChannelHandlerContext context, HttpObject message) {
    if (message instanceof HttpRequest request) {
      pipelinedFieldBytes += RequestHead.estimateBytes(request.headers().iteratorCharSequence());
    } else if (message instanceof LastHttpContent last) {
      pipelinedFieldBytes +=
          RequestHead.estimateBytes(last.trailingHeaders().iteratorCharSequence());
    }
    try {
      pipelineBudget.reserveRequest(pipelinedFieldBytes);
    } catch (RequestException _) {
      Sockets.closeSocket(context.channel());
    }
  }

  private boolean isResponding() {
    return exchange != null && exchange.isResponding();
  }

  private boolean isDiscarding() {
    return exchange != null && exchange.isDiscarding();
  }

  private void receiveMessage(ChannelHandlerContext context, HttpObject message) {
    try {
      Exchange current = exchange;
      if (current == null) {
        // The decoder starts each request with its head, even a malformed one.
        current = new Http1Exchange(context, (HttpRequest) message);
        exchange = current;
      }
      if (message.decoderResult().isFailure()) {
        current.refuseRequest(
            RequestException.createInvalid(
                "the HTTP request is malformed: %.200s",
                String.valueOf(message.decoderResult().cause().getMessage())));
        return;
      }
      if (message instanceof HttpRequest request) {
        long contentLength = HttpUtil.getContentLength(request, 0L);
        current.receiveHead(
            new RequestHead(
                request.method().name(),
                request.uri(),
                header -> request.headers().get(header.getName()),
                request.uri().length()
                    + RequestHead.estimateBytes(request.headers().iteratorCharSequence())),
            contentLength,
            contentLength > 0 || HttpUtil.isTransferEncodingChunked(request),
            HttpUtil.is100ContinueExpected(request));
        current.chargeIncompleteRequest();
      }
      if (message instanceof HttpContent content) {
        current.receiveContent(content.content(), content instanceof LastHttpContent);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private void receivePipelinedMessages(ChannelHandlerContext context) {
    // A request that is answered at once returns here; the outer call continues the loop.
    if (isDraining) {
      return;
    }
    isDraining = true;
    while (!isResponding() && !isDiscarding() && !pipelinedMessages.isEmpty()) {
      HttpObject message = pipelinedMessages.remove();
      pipelinedRequestCount -= message instanceof HttpRequest ? 1 : 0;
      receiveMessage(context, message);
    }
    isDraining = false;
    if (pipelinedMessages.isEmpty()) {
      pipelinedFieldBytes = 0;
      pipelineBudget.releaseBytes();
    }
    if (!isInputShutDown) {
      setReadingPaused(context, !pipelinedMessages.isEmpty() && !isDiscarding());
    } else if (!isResponding()) {
      var _ = context.close();
    }
  }

  private void setReadingPaused(ChannelHandlerContext context, boolean isPaused) {
    isReadingPaused = isPaused;
    context.channel().config().setAutoRead(!isPaused);
  }

  private final class Http1Exchange extends Exchange {
    private final ChannelHandlerContext context;
    private boolean isKeepAlive;

    Http1Exchange(ChannelHandlerContext context, HttpRequest request) {
      super(router, context.channel(), request.method().equals(HttpMethod.HEAD));
      this.context = context;
      isKeepAlive =
          request.protocolVersion().equals(HttpVersion.HTTP_1_1) && HttpUtil.isKeepAlive(request);
    }

    @Override
    boolean hasManyStreams() {
      return false;
    }

    @Override
    void writeContinue() {
      var _ =
          context
              .channel()
              .writeAndFlush(
                  new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }

    @Override
    Future<?> writeResponse(Response response) {
      isKeepAlive &= !isNodeStopping;
      boolean staysOpen = isKeepAlive && !isDiscarding();
      return staysOpen && !isHeadMethod && Http1Responses.isPlainSuccess(response)
          ? context.writeAndFlush(Http1Responses.encodePlainSuccess(response, context.alloc()))
          : context
              .channel()
              .writeAndFlush(Http1Responses.createMessage(response, staysOpen, isHeadMethod));
    }

    @Override
    Future<?> writeChunk(BodyStream.Chunk chunk) {
      return context.channel().writeAndFlush(Http1Responses.createMessage(chunk));
    }

    @Override
    void runAfterFlush(Runnable action) {
      action.run();
    }

    @Override
    void finishExchange() {
      if (!isKeepAlive) {
        abortExchange();
        return;
      }
      exchange = null;
      if (isReadingPaused || isInputShutDown) {
        receivePipelinedMessages(context);
      }
    }

    @Override
    void abortExchange() {
      var _ = context.close();
    }

    @Override
    void suspendTimer() {
      timeout.suspendTimer();
    }

    @Override
    void resumeTimer() {
      timeout.resumeTimer();
    }
  }
}
