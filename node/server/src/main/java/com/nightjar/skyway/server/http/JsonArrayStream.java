package com.nightjar.skyway.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.server.request.ReadScheduler;
import com.nightjar.skyway.server.request.RequestContext;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Streams an object whose lists may be long, serializing each chunk as a scheduled step. */
final class JsonArrayStream implements BodyStream {
  private static final int CHUNK_BYTES = 128 << 10;

  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final JsonGenerator generator;
  private final Iterator<? extends Map.Entry<String, ?>> trailingFields;
  private final ReadScheduler scheduler;
  private final RequestContext context;
  private final Runnable closeAction;

  /** The rest of the open array, or null once the object has ended. */
  private @Nullable Iterator<?> elements;

  JsonArrayStream(
      String arrayName,
      List<?> elements,
      Map<String, ?> trailingFields,
      ReadScheduler scheduler,
      RequestContext context,
      Runnable closeAction) {
    this.elements = elements.iterator();
    this.trailingFields = trailingFields.entrySet().iterator();
    this.scheduler = scheduler;
    this.context = context;
    this.closeAction = closeAction;
    try {
      generator = ResponseJson.MAPPER.createGenerator(output);
      generator.writeStartObject();
      generator.writeArrayFieldStart(arrayName);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public CompletableFuture<Chunk> readChunk() {
    return scheduler.encodeOutput(
        context, this::serializeChunk, chunk -> chunk.content().readableBytes());
  }

  @Override
  public void close() {
    closeAction.run();
  }

  private Chunk serializeChunk() {
    try {
      while (elements != null && output.size() < CHUNK_BYTES) {
        if (elements.hasNext()) {
          generator.writeObject(elements.next());
        } else {
          elements = startNextArray();
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    Chunk chunk = new Chunk(output.toByteArray(), elements == null);
    output.reset();
    return chunk;
  }

  /**
   * Ends the open array, and writes the fields up to the next one's elements or the object's end.
   */
  private @Nullable Iterator<?> startNextArray() throws IOException {
    generator.writeEndArray();
    while (trailingFields.hasNext()) {
      Map.Entry<String, ?> field = trailingFields.next();
      if (field.getValue() instanceof List<?> list) {
        generator.writeArrayFieldStart(field.getKey());
        return list.iterator();
      }
      generator.writeObjectField(field.getKey(), field.getValue());
    }
    generator.writeEndObject();
    generator.close();
    return null;
  }
}
