package com.nightjar.skyway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class Http2OutputTest {
  @Test
  void resumesStreamWhenSocketDrainsWithoutWritabilityEvent() throws Http2Exception {
    AtomicReference<Http2FlowController> controller = new AtomicReference<>();
    EmbeddedChannel channel = new EmbeddedChannel(new ChannelInboundHandlerAdapter());
    channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(512 << 10, 1 << 20));
    Http2Output output =
        new Http2Output(
            channel.pipeline().firstContext(), () -> controller.get().sendPendingFrames());
    controller.set(new Http2FlowController(channel.pipeline().firstContext(), output));
    controller.get().addConnectionBytes(1 << 30);
    Http2FlowController.StreamWindow window = controller.get().createWindow(1);
    window.addBytes(1 << 30);
    var _ = channel.pipeline().write(Unpooled.wrappedBuffer(new byte[600 << 10]));

    Future<Void> result = window.writeData(Unpooled.wrappedBuffer(new byte[900 << 10]), true);
    assertThat(output.isWritable()).isFalse();
    channel.pipeline().flush();
    channel.runPendingTasks();

    assertThat(result.isSuccess()).isTrue();
    channel.finishAndReleaseAll();
  }
}
