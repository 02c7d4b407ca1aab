package com.nightjar.skyway.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.concurrent.CompletableFuture;

/** A response body that is produced as fast as the client accepts it. */
interface BodyStream extends AutoCloseable {
  /** A part of the body. */
  record Chunk(ByteBuf content, boolean isLast) {
    Chunk(byte[] content, boolean isLast) {
      this(Unpooled.wrappedBuffer(content), isLast);
    }
  }

  /** Produces the next chunk, on any thread. Calls do not overlap. */
  CompletableFuture<Chunk> readChunk();

  /** Returns whether each chunk needs a reservation, because the stream has none that covers it. */
  default boolean needsChunkReservation() {
    return false;
  }

  /** Is called exactly once, possibly while a chunk is being produced. */
  @Override
  void close();
}
