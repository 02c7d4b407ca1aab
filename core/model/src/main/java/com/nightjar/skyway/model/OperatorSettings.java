package com.nightjar.skyway.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Replaces all settings of one operator. A quota of null is the default. No verdict depends on
 * them.
 *
 * @param suspended whether its requests are refused
 * @param tokensRevokedBefore only its tokens that were issued at or after this time are valid
 * @param tokenGeneration the cluster's own tokens must also have at least this generation
 * @param maxRequestRate its requests a second at each node, in units of one usual flight
 * @param maxMemoryBytes the memory of its live plans in each node
 * @param maxZoneUnitTriples the airspace that its large plans may hold in each zone
 */
public record OperatorSettings(
    String operator,
    boolean suspended,
    @Nullable Instant tokensRevokedBefore,
    @Nullable Long tokenGeneration,
    @Nullable Long maxRequestRate,
    @Nullable Long maxMemoryBytes,
    @Nullable Long maxZoneUnitTriples)
    implements ConfigurationEdit {
  // The flags replace a boolean, so settings without a generation keep their released encoding.
  private static final int IS_SUSPENDED = 1;
  private static final int HAS_TOKEN_GENERATION = 2;

  public static OperatorSettings createDefault(String operator) {
    return new OperatorSettings(operator, false, null, null, null, null, null);
  }

  static OperatorSettings readFrom(BinaryReader reader) {
    String operator = reader.readString();
    int flags = reader.readInt(IS_SUSPENDED | HAS_TOKEN_GENERATION);
    return new OperatorSettings(
        operator,
        (flags & IS_SUSPENDED) != 0,
        reader.readOptional(BinaryReader::readInstant),
        (flags & HAS_TOKEN_GENERATION) == 0 ? null : reader.readVarint(),
        reader.readOptional(BinaryReader::readVarint),
        reader.readOptional(BinaryReader::readVarint),
        reader.readOptional(BinaryReader::readVarint));
  }

  public OperatorSettings withAccess(boolean isSuspended, @Nullable Instant revocationTime) {
    return new OperatorSettings(
        operator,
        isSuspended,
        revocationTime,
        tokenGeneration,
        maxRequestRate,
        maxMemoryBytes,
        maxZoneUnitTriples);
  }

  /** Revokes the tokens of all generations so far, and all that were issued before {@code time}. */
  public OperatorSettings revokeTokens(Instant time) {
    return new OperatorSettings(
        operator,
        suspended,
        tokensRevokedBefore != null && tokensRevokedBefore.isAfter(time)
            ? tokensRevokedBefore
            : time,
        tokenGeneration == null ? 1 : tokenGeneration + 1,
        maxRequestRate,
        maxMemoryBytes,
        maxZoneUnitTriples);
  }

  public OperatorSettings withQuotas(
      @Nullable Long requestRate, @Nullable Long memoryBytes, @Nullable Long zoneUnitTriples) {
    return new OperatorSettings(
        operator,
        suspended,
        tokensRevokedBefore,
        tokenGeneration,
        requestRate,
        memoryBytes,
        zoneUnitTriples);
  }

  public static RequestException createSuspendedError(String operator) {
    return new RequestException(
        ErrorCode.FORBIDDEN, "operator \"%s\" is suspended".formatted(operator));
  }

  @Override
  public void writeTo(BinaryWriter writer) {
    writer
        .writeString(operator)
        .writeVarint(
            (suspended ? IS_SUSPENDED : 0) | (tokenGeneration == null ? 0 : HAS_TOKEN_GENERATION))
        .writeOptional(tokensRevokedBefore, (time, _) -> writer.writeInstant(time));
    if (tokenGeneration != null) {
      writer.writeVarint(tokenGeneration);
    }
    writer
        .writeOptional(maxRequestRate, (quota, _) -> writer.writeVarint(quota))
        .writeOptional(maxMemoryBytes, (quota, _) -> writer.writeVarint(quota))
        .writeOptional(maxZoneUnitTriples, (quota, _) -> writer.writeVarint(quota));
  }

  @Override
  public void validateEdit(Airspace airspace) {
    requireName(operator);
    requirePositive("token_generation", tokenGeneration);
    requirePositive("max_request_rate", maxRequestRate);
    requirePositive("max_memory_bytes", maxMemoryBytes);
    requirePositive("max_zone_unit_triples", maxZoneUnitTriples);
  }

  /** Raises {@link RequestException} for a name that no operator can have. */
  public static void requireName(String operator) {
    PlanValidator.validateText("operator.operator", operator, 1, PlanValidator.MAX_LABEL_LENGTH);
  }

  private static void requirePositive(String fieldName, @Nullable Long value) {
    if (value != null) {
      PlanValidator.requireRange(fieldName, value, 1, Long.MAX_VALUE);
    }
  }
}
