package com.nightjar.skyway.server.grpc;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import java.util.Objects;
import java.util.function.LongConsumer;

/** Reports how much of a call's next message the library has buffered. */
final class InboundTracer extends ServerStreamTracer {
  static final Factory FACTORY =
      new Factory() {
        @Override
        public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
          return new InboundTracer();
        }
      };

  private static final Context.Key<InboundTracer> CONTEXT_KEY = Context.key("inbound-tracer");

  private LongConsumer listener = _ -> {};
  private long bufferedBytes;

  /** Sets the listener of the call that is being intercepted. It runs on the event loop. */
  static void setListener(LongConsumer listener) {
    Objects.requireNonNull(CONTEXT_KEY.get()).listener = listener;
  }

  @Override
  public Context filterContext(Context context) {
    return context.withValue(CONTEXT_KEY, this);
  }

  @Override
  public void inboundWireSize(long byteCount) {
    bufferedBytes += byteCount;
    listener.accept(bufferedBytes);
  }

  @Override
  public void inboundMessageRead(int sequence, long wireBytes, long uncompressedBytes) {
    bufferedBytes = 0;
  }
}
