package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PositionInterval;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.maintenance.History;
import com.nightjar.skyway.server.maintenance.SalvageState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The result of an earlier salvage of this cluster, without the plans that it filed itself. It
 * covers only what its own inputs covered.
 */
final class EarlierSalvageSource extends BackupSource {
  private record KnownPositions(ShardMap shardMap, List<Long> positionsByPartition) {}

  private final long cut;
  private final List<Long> placeholderPositions;
  private final List<KnownPositions> knownPositions = new ArrayList<>();
  private final List<SalvageState.Attempt> attempts;
  private final Set<Long> openPositions;

  EarlierSalvageSource(BackupFile file, long through, History.Loss loss, KnownLayouts layouts) {
    super(file, through, /* isOwnHistory= */ true);
    SalvageState state = loss.state();
    // The cut also rests on logs that counted as intact, so only release 0.4.0 needs it.
    cut = state == null ? loss.cut() : Positions.ORIGIN;
    attempts = state == null ? List.of() : state.attempts();
    placeholderPositions = state == null ? List.of() : state.placeholderPositions();
    openPositions =
        attempts.stream().map(SalvageState.Attempt::position).collect(Collectors.toSet());
    for (Layout layout : layouts.listLayouts()) {
      Stream.ofNullable(state)
          .flatMap(stored -> stored.knownPositions().stream())
          .filter(known -> known.layoutId().equals(layout.id()))
          .forEach(known ->
              knownPositions.add(
                  new KnownPositions(layout.shardMap(), known.positionsByPartition())));
    }
  }

  @Override
  public List<PositionInterval> listCoveredIntervals(int zone) {
    long position = cut;
    for (KnownPositions known : knownPositions) {
      position =
          Math.max(position, known.positionsByPartition().get(known.shardMap().getPartition(zone)));
    }
    return List.of(new PositionInterval(Positions.ORIGIN, Math.min(position, getLastPosition())));
  }

  @Override
  public boolean hasOutcome(int zone, long position) {
    return super.hasOutcome(zone, position) && !openPositions.contains(position);
  }

  /** A later disk may have the change that a placeholder stands for. */
  @Override
  boolean isOwnPlan(DecidedPlan plan) {
    return super.isOwnPlan(plan) && !placeholderPositions.contains(plan.position());
  }

  List<SalvageState.Attempt> listAttempts() {
    return attempts;
  }
}
