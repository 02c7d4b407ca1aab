package com.nightjar.skyway.model;

import java.util.List;

/**
 * A request to turn version {@code baseVersion} of the {@link Configuration} into the next. It is
 * replicated, decided and stored as a plan that touches every zone. See journal/configuration.md.
 */
public record ConfigurationChange(long baseVersion, ConfigurationEdit edit) {
  static ConfigurationChange readFrom(BinaryReader reader) {
    return new ConfigurationChange(
        reader.readVarint(), reader.readElement(ConfigurationEdit.Kind.ALL).readEdit(reader));
  }

  void writeTo(BinaryWriter writer) {
    edit.writeTo(
        writer.writeVarint(baseVersion).writeVarint(ConfigurationEdit.Kind.of(edit).ordinal()));
  }

  /** Returns the plan with which {@code operator} files the change. */
  public Plan toPlan(String operator, String reference) {
    return Plan.ofConstraints(operator, reference, List.of())
        .withOptions(new Plan.Options(RuleVersion.DEFAULT, null, null, false, this));
  }
}
