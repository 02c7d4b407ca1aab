package com.nightjar.skyway.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import com.nightjar.skyway.server.grpc.v1.SkywayProto;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class CommonFieldsTest {
  /** A reservation is checked without its descriptor, which this test follows. */
  @Test
  void findsUnknownFieldInEveryMessageOfReservation() {
    Map<String, Message> messageByName =
        addUnknownFields("reservations", SkywayProto.Reservation.getDefaultInstance());

    assertThat(messageByName).containsKeys("reservations", "window", "start", "end");
    messageByName.forEach((name, message) ->
        assertThatThrownBy(() -> CommonFields.requireKnownFields("reservations", message))
            .hasMessage(name + " has the unknown field numbers [99]"));
  }

  /** Returns copies of {@code empty}, by the name of the one message that has an unknown field. */
  private static Map<String, Message> addUnknownFields(String name, Message empty) {
    UnknownFieldSet unknown =
        UnknownFieldSet.newBuilder()
            .addField(99, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();
    Map<String, Message> messageByName = new HashMap<>();
    messageByName.put(name, empty.toBuilder().setUnknownFields(unknown).build());
    for (FieldDescriptor field : empty.getDescriptorForType().getFields()) {
      if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
        addUnknownFields(field.getName(), (Message) empty.getField(field))
            .forEach((innerName, inner) ->
                messageByName.put(innerName, empty.toBuilder().setField(field, inner).build()));
      }
    }
    return messageByName;
  }
}
