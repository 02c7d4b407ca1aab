package com.nightjar.skyway.model;

/**
 * Raises the {@link ClusterVersion} to {@code number}. With the active number it only consumes its
 * base version, which aborts a finalization.
 */
public record VersionEdit(int number) implements ConfigurationEdit {
  static VersionEdit readFrom(BinaryReader reader) {
    return new VersionEdit(reader.readInt());
  }

  @Override
  public void writeTo(BinaryWriter writer) {
    writer.writeVarint(number);
  }

  @Override
  public void validateEdit(Airspace airspace) {
    PlanValidator.requireRange(
        "cluster_version.number", number, ClusterVersion.FIRST_NUMBER, Short.MAX_VALUE);
  }
}
