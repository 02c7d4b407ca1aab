package com.nightjar.skyway.model;

import java.util.Collections;
import java.util.List;

/**
 * Which operators and emergencies a freeze binds.
 *
 * @param exemptOperators the operators whose flights pass the freeze, even if it binds emergencies
 * @param bindsEmergencies whether the other operators' emergencies are bound like any flight
 */
public record Permits(List<String> exemptOperators, boolean bindsEmergencies) {
  public static final int MAX_OPERATOR_COUNT = 1000;

  /** The freeze binds every flight that is no emergency. */
  public static final Permits NONE = new Permits(List.of(), false);

  // Estimates of the heap.
  private static final long RECORD_BYTES = 64;
  private static final long NAME_BYTES = 48;

  /** Sorts the operators, and removes duplicates. */
  public Permits {
    exemptOperators = exemptOperators.stream().sorted().distinct().toList();
  }

  public boolean isDefault() {
    return exemptOperators.isEmpty() && !bindsEmergencies;
  }

  public boolean exemptsOperator(String operator) {
    return Collections.binarySearch(exemptOperators, operator) >= 0;
  }

  public boolean bindsFlight(String operator, boolean isEmergency) {
    return (bindsEmergencies || !isEmergency) && !exemptsOperator(operator);
  }

  /** Returns the permits that bind every flight which these or {@code other} bind. */
  public Permits intersectPermits(Permits other) {
    return new Permits(
        exemptOperators.stream().filter(other::exemptsOperator).toList(),
        bindsEmergencies || other.bindsEmergencies);
  }

  /** Returns an estimate of the memory that the permits take. */
  public long getByteCount() {
    return RECORD_BYTES
        + exemptOperators.stream()
            .mapToLong(name -> NAME_BYTES + (long) Character.BYTES * name.length())
            .sum();
  }

  void validatePermits() {
    PlanValidator.requireLimit("exempt_operators", exemptOperators.size(), MAX_OPERATOR_COUNT);
    for (String operator : exemptOperators) {
      PlanValidator.validateText(
          "constraints.exempt_operators", operator, 1, PlanValidator.MAX_LABEL_LENGTH);
    }
  }

  static Permits readFrom(BinaryReader reader) {
    return new Permits(reader.readList(BinaryReader::readString), reader.readBoolean());
  }

  void writeTo(BinaryWriter writer) {
    writer
        .writeList(exemptOperators, (name, output) -> output.writeString(name))
        .writeBoolean(bindsEmergencies);
  }
}
