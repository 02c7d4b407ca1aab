package com.nightjar.skyway.server.service;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;

/** Operations on the sockets of both APIs. */
public final class Sockets {
  private Sockets() {}

  /**
   * Closes {@code channel} without its handlers' final messages, which the client may never read.
   */
  public static void closeSocket(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    var _ = first == null ? channel.close() : first.close();
  }
}
