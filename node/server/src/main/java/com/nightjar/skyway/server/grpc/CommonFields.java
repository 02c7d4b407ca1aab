package com.nightjar.skyway.server.grpc;

import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.grpc.v1.SkywayProto;
import com.nightjar.skyway.server.read.PageRequest;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the fields that have one name and meaning in every request message that has them. */
final class CommonFields {
  private CommonFields() {}

  static long parseSession(Message request) {
    return RequestContext.parseSession("session", (String) findValue(request, "session"));
  }

  static @Nullable String findAfter(Message request) {
    return (String) findValue(request, "after");
  }

  static boolean isResent(Message request) {
    return findValue(request, "resent") != null;
  }

  static Consistency parseConsistency(Message request) {
    if (!(findValue(request, "consistency") instanceof EnumValueDescriptor value)) {
      return Consistency.DEFAULT;
    }
    return switch (value.getNumber()) {
      case SkywayProto.Consistency.CONSISTENCY_LOCAL_VALUE -> Consistency.LOCAL;
      case SkywayProto.Consistency.CONSISTENCY_LATEST_VALUE -> Consistency.LATEST;
      default -> throw RequestException.createInvalid("consistency has an unknown value");
    };
  }

  static PageRequest parsePage(Message request) {
    return PageRequest.parsePage(
            (String) findValue(request, "after"),
            findValue(request, "limit") instanceof Integer limit
                ? limit
                : PageRequest.DEFAULT_LIMIT)
        .omitArchived(findValue(request, "retained_only") != null);
  }

  /** A field of a newer schema could change the request's meaning, so it is never ignored. */
  static void requireKnownFields(String fieldName, Message message) {
    requireNoUnknownField(fieldName, message);
    // Most messages of a request are these, and reflection took longer than parsing them.
    if (message instanceof SkywayProto.Reservation reservation) {
      SkywayProto.Window window = reservation.getWindow();
      requireNoUnknownField("window", window);
      requireNoUnknownField("start", window.getStart());
      requireNoUnknownField("end", window.getEnd());
      return;
    }
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (field.getJavaType() != FieldDescriptor.JavaType.MESSAGE) {
        continue;
      }
      if (field.isRepeated()) {
        for (Object element : (List<?>) message.getField(field)) {
          requireKnownFields(field.getName(), (Message) element);
        }
      } else if (message.hasField(field)) {
        requireKnownFields(field.getName(), (Message) message.getField(field));
      }
    }
  }

  /** Returns null if the message's type has no such field, or the field is not set. */
  private static @Nullable Object findValue(Message request, String fieldName) {
    FieldDescriptor field = request.getDescriptorForType().findFieldByName(fieldName);
    return field != null && request.hasField(field) ? request.getField(field) : null;
  }

  private static void requireNoUnknownField(String fieldName, Message message) {
    if (message.getUnknownFields().getSerializedSize() > 0) {
      throw RequestException.createInvalid(
          "%s has the unknown field numbers %.200s",
          fieldName, message.getUnknownFields().asMap().keySet());
    }
  }
}
