package com.nightjar.skyway.server.http;

import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.limits.BufferBudget;
import com.nightjar.skyway.server.service.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.util.AsciiString;
import java.util.List;

/**
 * Charges the fields of an unfinished HTTP/1.1 head or trailer, whose token is not yet known, and
 * closes the connection past the quota.
 */
final class ChargedRequestDecoder extends HttpRequestDecoder {
  private static final int FIELD_OVERHEAD_BYTES = 128;

  private final ExchangeBudget budget;

  /** The estimated size of what was parsed since the last message. */
  private long heldBytes;

  ChargedRequestDecoder(HttpDecoderConfig config, BufferBudget.Lease lease) {
    super(config);
    budget = new ExchangeBudget(lease, () -> false);
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    heldBytes += FIELD_OVERHEAD_BYTES;
    return super.splitHeaderName(line, start, length);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    int startIndex = input.readerIndex();
    super.decode(context, input, output);
    heldBytes = output.isEmpty() ? heldBytes + input.readerIndex() - startIndex : 0;
    try {
      budget.reserveRequest(heldBytes);
    } catch (RequestException _) {
      Sockets.closeSocket(context.channel());
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) throws Exception {
    budget.releaseBytes();
    super.handlerRemoved0(context);
  }
}
