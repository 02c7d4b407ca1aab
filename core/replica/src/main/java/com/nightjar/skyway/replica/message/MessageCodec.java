package com.nightjar.skyway.replica.message;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.MalformedDataException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** Encodes the messages of one sealed type. It is immutable. */
public final class MessageCodec<M extends WireMessage> {
  /**
   * One type of message, and the decoder of its fields.
   *
   * @param tag permanent, because nodes of two releases exchange messages. A removed type's tag is
   *     never used again
   */
  public record Type<T>(int tag, Class<T> messageClass, Function<BinaryReader, T> readFields) {}

  private final Map<Class<?>, Type<? extends M>> typesByClass = new HashMap<>();
  private final Map<Integer, Type<? extends M>> typesByTag = new HashMap<>();

  public MessageCodec(List<Type<? extends M>> types) {
    for (Type<? extends M> type : types) {
      typesByClass.put(type.messageClass(), type);
      if (typesByTag.put(type.tag(), type) != null) {
        throw new IllegalArgumentException("two message types have the tag " + type.tag());
      }
    }
  }

  public void writeMessage(M message, BinaryWriter writer) {
    message.writeTo(
        writer.writeVarint(Objects.requireNonNull(typesByClass.get(message.getClass())).tag()));
  }

  public M readMessage(BinaryReader reader) {
    int tag = reader.readInt();
    Type<? extends M> type = typesByTag.get(tag);
    if (type == null) {
      throw new MalformedDataException("no message type has the tag " + tag);
    }
    return type.readFields().apply(reader);
  }
}
