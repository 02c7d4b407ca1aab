package com.nightjar.skyway.model;

import org.jspecify.annotations.Nullable;

/**
 * Which aircraft flies a plan, and whom to call in an incident. No rule reads it, and it is as
 * private as the flight.
 *
 * @param id a registration or serial number, or empty
 * @param contact for example a telephone number, or empty
 */
public record Aircraft(String id, String contact) {
  /** Returns null if both texts are empty. */
  public static @Nullable Aircraft createIfStated(String id, String contact) {
    return id.isEmpty() && contact.isEmpty() ? null : new Aircraft(id, contact);
  }

  void validateAircraft() {
    PlanValidator.validateText(
        "aircraft_id", id, contact.isEmpty() ? 1 : 0, PlanValidator.MAX_LABEL_LENGTH);
    PlanValidator.validateText("contact", contact, 0, PlanValidator.MAX_LABEL_LENGTH);
  }

  static Aircraft readFrom(BinaryReader reader) {
    return new Aircraft(reader.readString(), reader.readString());
  }

  void writeTo(BinaryWriter writer) {
    writer.writeString(id).writeString(contact);
  }
}
