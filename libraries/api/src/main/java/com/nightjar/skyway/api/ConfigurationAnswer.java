package com.nightjar.skyway.api;

import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.OperatorSettings;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * The replicated configuration.
 *
 * @param operators the operators whose settings differ from the defaults
 * @param retiredCorridors the corridors that are retired now
 * @param history the admitted changes, from version 1 on, as far as the caller may read them
 */
public record ConfigurationAnswer(
    long version,
    List<OperatorSettings> operators,
    List<String> retiredCorridors,
    List<Entry> history,
    AppliedSet appliedSet) {
  /** The change that created one version. */
  public record Entry(long version, PlanId id, String position, Instant filedAt, Plan plan) {
    public static Entry of(Configuration.Version version) {
      return new Entry(
          version.number(),
          version.id(),
          Positions.formatPosition(version.position()),
          version.filedAt(),
          version.toPlan());
    }

    public Configuration.Version toVersion() {
      return Configuration.Version.of(
          id,
          plan,
          Positions.parsePosition("position", position),
          ChronoUnit.MICROS.between(Instant.EPOCH, filedAt));
    }
  }

  /** Raises {@link RequestException} if the caller could read only a part of the history. */
  public Configuration toConfiguration() {
    if (history.size() != version) {
      throw new RequestException(ErrorCode.FORBIDDEN, "the token lacks scope configuration");
    }
    return new Configuration(history.stream().map(Entry::toVersion).toList());
  }
}
