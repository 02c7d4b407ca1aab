package com.nightjar.skyway.api;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.Verdict;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link Conflict} as the API shows it. Components that do not apply to the rule are null. */
public record ConflictAnswer(
    Rule rule,
    @Nullable String cell,
    @Nullable Integer layer,
    @Nullable String network,
    @Nullable Instant slotStart,
    @Nullable PlanId target,
    List<PlanId> core) {

  /** Returns the conflict of {@code verdict}, or null unless it is an exclusion. */
  public static @Nullable ConflictAnswer of(Verdict verdict, Airspace airspace) {
    Conflict conflict = verdict.conflict();
    if (conflict == null) {
      return null;
    }
    Rule rule = conflict.rule();
    boolean hasSlot = rule != Rule.TARGET_INACTIVE;
    return new ConflictAnswer(
        rule,
        hasSlot && rule != Rule.CORRIDOR ? Cells.formatCell(conflict.cell()) : null,
        rule == Rule.CAPACITY ? conflict.layer() : null,
        rule == Rule.CORRIDOR ? airspace.getNetworkName(conflict.networkIndex()) : null,
        hasSlot ? Instant.ofEpochSecond(airspace.getSlotStartSeconds(conflict.slot())) : null,
        conflict.target(),
        conflict.core());
  }

  /** Inverts {@link #of}. */
  public Conflict toConflict(Airspace airspace) {
    AirspaceConfig config = airspace.getConfig();
    return new Conflict(
        rule,
        slotStart == null ? 0 : Math.floorDiv(slotStart.getEpochSecond(), config.slotSeconds()),
        cell == null ? 0 : Long.parseUnsignedLong(cell, 16),
        layer == null ? 0 : layer,
        network == null
            ? 0
            : config.corridorNetworks().stream()
                .map(AirspaceConfig.CorridorNetwork::name)
                .toList()
                .indexOf(network),
        target,
        core);
  }
}
