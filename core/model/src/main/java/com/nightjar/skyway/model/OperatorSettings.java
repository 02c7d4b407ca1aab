package com.nightjar.skyway.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Replaces all settings of one operator. A quota of null is the default. No verdict depends on
 * them.
 *
 * @param suspended whether its requests are refused
 * @param tokensRevokedBefore only its tokens that were issued at or after this time are valid
 * @param maxRequestRate its requests a second at each node, in units of one usual flight
 * @param maxMemoryBytes the memory of its live plans in each node
 * @param maxZoneUnitTriples the airspace that its large plans may hold in each zone
 */
public record OperatorSettings(
    String operator,
    boolean suspended,
    @Nullable Instant tokensRevokedBefore,
    @Nullable Long maxRequestRate,
    @Nullable Long maxMemoryBytes,
    @Nullable Long maxZoneUnitTriples)
    implements ConfigurationEdit {
  public static OperatorSettings createDefault(String operator) {
    return new OperatorSettings(operator, false, null, null, null, null);
  }

  static OperatorSettings readFrom(BinaryReader reader) {
    return new OperatorSettings(
        reader.readString(),
        reader.readBoolean(),
        reader.readOptional(BinaryReader::readInstant),
        reader.readOptional(BinaryReader::readVarint),
        reader.readOptional(BinaryReader::readVarint),
        reader.readOptional(BinaryReader::readVarint));
  }

  public OperatorSettings withAccess(boolean isSuspended, @Nullable Instant revocationTime) {
    return new OperatorSettings(
        operator, isSuspended, revocationTime, maxRequestRate, maxMemoryBytes, maxZoneUnitTriples);
  }

  public OperatorSettings withQuotas(
      @Nullable Long requestRate, @Nullable Long memoryBytes, @Nullable Long zoneUnitTriples) {
    return new OperatorSettings(
        operator, suspended, tokensRevokedBefore, requestRate, memoryBytes, zoneUnitTriples);
  }

  /** Raises {@link RequestException} if the operator is suspended. */
  public void requireNotSuspended() {
    if (suspended) {
      throw new RequestException(
          ErrorCode.FORBIDDEN, "operator \"%s\" is suspended".formatted(operator));
    }
  }

  @Override
  public void writeTo(BinaryWriter writer) {
    writer
        .writeString(operator)
        .writeBoolean(suspended)
        .writeOptional(tokensRevokedBefore, (time, _) -> writer.writeInstant(time))
        .writeOptional(maxRequestRate, (quota, _) -> writer.writeVarint(quota))
        .writeOptional(maxMemoryBytes, (quota, _) -> writer.writeVarint(quota))
        .writeOptional(maxZoneUnitTriples, (quota, _) -> writer.writeVarint(quota));
  }

  @Override
  public void validateEdit(Airspace airspace) {
    PlanValidator.validateText("operator.operator", operator, 1, PlanValidator.MAX_LABEL_LENGTH);
    validateQuota("max_request_rate", maxRequestRate);
    validateQuota("max_memory_bytes", maxMemoryBytes);
    validateQuota("max_zone_unit_triples", maxZoneUnitTriples);
  }

  private static void validateQuota(String fieldName, @Nullable Long quota) {
    if (quota != null) {
      PlanValidator.requireRange(fieldName, quota, 1, Long.MAX_VALUE);
    }
  }
}
