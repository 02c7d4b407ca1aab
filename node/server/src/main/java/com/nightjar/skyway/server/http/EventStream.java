package com.nightjar.skyway.server.http;

import com.nightjar.skyway.api.ErrorAnswer;
import com.nightjar.skyway.api.FeedEvent;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.server.feed.FeedService;
import com.nightjar.skyway.server.request.Failures;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/** The feed as server-sent events. A failure ends the stream with an {@code error} event. */
final class EventStream implements BodyStream {
  private final FeedService.Subscription subscription;

  EventStream(FeedService.Subscription subscription) {
    this.subscription = subscription;
  }

  @Override
  public CompletableFuture<Chunk> readChunk() {
    return subscription
        .readEvents(EventStream::formatEvents, chunk -> chunk.content().readableBytes())
        .exceptionally(EventStream::formatFailure);
  }

  @Override
  public boolean needsChunkReservation() {
    return true;
  }

  @Override
  public void close() {
    subscription.close();
  }

  private static Chunk formatEvents(List<FeedEvent> events) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (FeedEvent event : events) {
      String type = event.type().name().toLowerCase(Locale.ROOT);
      writeEvent(output, "id: " + event.getId() + "\nevent: " + type, event);
    }
    return new Chunk(output.toByteArray(), false);
  }

  private static Chunk formatFailure(Throwable failure) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    writeEvent(output, "event: error", ErrorAnswer.of(Failures.getRequestException(failure)));
    return new Chunk(output.toByteArray(), true);
  }

  /** JSON escapes line breaks, so a user's text cannot start another field or event. */
  private static void writeEvent(ByteArrayOutputStream output, String fields, Object data) {
    output.writeBytes((fields + "\ndata: ").getBytes(StandardCharsets.US_ASCII));
    output.writeBytes(ResponseJson.formatResponse(data));
    output.write('\n');
    output.write('\n');
  }
}
