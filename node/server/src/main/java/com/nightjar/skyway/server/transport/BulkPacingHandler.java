package com.nightjar.skyway.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.util.concurrent.TimeUnit;

/** Makes the kernel pace a connection at a {@link BulkPacer}'s rate. An idle one has no timer. */
final class BulkPacingHandler extends ChannelOutboundHandlerAdapter {
  static final long SAMPLE_INTERVAL_MICROS = 10_000;

  private static final IntegerUnixChannelOption MAX_PACING_RATE =
      new IntegerUnixChannelOption("SO_MAX_PACING_RATE", /* level= */ 1, /* optname= */ 47);

  private final BulkPacer pacer = new BulkPacer();
  private boolean isSampling;

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.channel().config().setOption(MAX_PACING_RATE, pacer.getBytesPerSecond());
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (!isSampling) {
      scheduleSample(context.channel());
    }
    context.flush();
  }

  private void scheduleSample(Channel channel) {
    isSampling = true;
    var _ =
        channel
            .eventLoop()
            .schedule(() -> updateRate(channel), SAMPLE_INTERVAL_MICROS, TimeUnit.MICROSECONDS);
  }

  private void updateRate(Channel channel) {
    isSampling = false;
    if (channel.isActive()) {
      TcpStatistics sample = TcpStatistics.readFrom(channel);
      pacer.addSample(TimeUnit.NANOSECONDS.toMicros(System.nanoTime()), sample);
      channel.config().setOption(MAX_PACING_RATE, pacer.getBytesPerSecond());
      if (sample.isSending()) {
        scheduleSample(channel);
      }
    }
  }
}
