package com.nightjar.skyway.api;

import com.nightjar.skyway.model.Constraint;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The values of a constraint's field {@code type}, and the other fields that each takes. */
enum ConstraintType {
  CAPACITY_CAP("cells limit", "layers schedule"),
  NOISE_CAP("cells limit_db", "schedule"),
  CORRIDOR_CLOSURE("corridors", "at_least"),
  CORRIDOR_ACCESS("corridors", "at_least"),
  FREEZE("cells", "layers schedule exempt_operators binds_emergencies");

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> requiredFields;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> allowedFields;

  ConstraintType(String requiredFields, String optionalFields) {
    this.requiredFields = List.of(requiredFields.split(" "));
    this.allowedFields =
        List.of(("type start end reason " + requiredFields + " " + optionalFields).split(" "));
  }

  static ConstraintType of(Constraint constraint) {
    return switch (constraint) {
      case Constraint.CapacityCap _ -> CAPACITY_CAP;
      case Constraint.NoiseCap _ -> NOISE_CAP;
      case Constraint.Freeze _ -> FREEZE;
      case Constraint.CorridorConstraint corridor ->
          corridor.isClosure() ? CORRIDOR_CLOSURE : CORRIDOR_ACCESS;
    };
  }

  static ConstraintType readType(JsonInput input) throws IOException {
    String name = input.readString();
    for (ConstraintType type : values()) {
      if (type.getApiName().equals(name)) {
        return type;
      }
    }
    throw input.createMismatch(
        "one of " + Stream.of(values()).map(ConstraintType::getApiName).toList());
  }

  String getApiName() {
    return name().toLowerCase(Locale.ROOT);
  }

  void checkFields(JsonInput.Fields fields) throws IOException {
    fields.restrictFields(allowedFields, "type " + getApiName());
    fields.requireFields(requiredFields);
  }
}
