package com.nightjar.skyway.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import java.util.concurrent.TimeUnit;

/** Applies a {@link BbrSchedule} to a connection while it sends. */
final class LiveCongestionHandler extends ChannelOutboundHandlerAdapter {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final BbrSchedule schedule = new BbrSchedule();
  private long sampleNanos = System.nanoTime();

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    CongestionControl.RENO.applyTo(context.channel());
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    Channel channel = context.channel();
    long nowNanos = System.nanoTime();
    if (nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS && channel.isActive()) {
      sampleNanos = nowNanos;
      schedule
          .addSample(nowNanos, TcpStatistics.readFrom(channel).retransmissionCount())
          .forEach(algorithm -> algorithm.applyTo(channel));
    }
    context.flush();
  }
}
