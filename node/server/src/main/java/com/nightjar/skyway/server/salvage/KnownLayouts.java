package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The layouts that the cluster directory or any data directory describes. */
final class KnownLayouts {
  private final Map<UUID, Layout> layoutsById = new TreeMap<>();
  private final Set<UUID> abandonedIds = new HashSet<>();
  private final Map<UUID, Integer> rollbackCountByLayout = new HashMap<>();
  private ClusterLayouts latest;

  KnownLayouts(ClusterLayouts initial) {
    latest = initial;
    addLayouts(initial);
  }

  void addLayouts(ClusterLayouts layouts) {
    latest = latest.mergeLayouts(layouts);
    abandonedIds.addAll(layouts.abandonedIds());
    for (Layout layout : layouts.listLayouts()) {
      layoutsById.putIfAbsent(layout.id(), layout);
      rollbackCountByLayout.merge(layout.id(), layouts.rollbackCount(), Math::max);
    }
  }

  /** Returns the layouts that may have decided plans of the history, oldest first. */
  List<Layout> listLayouts() {
    return layoutsById.values().stream()
        .filter(layout -> !isGivenUp(layout.id()))
        .sorted(Comparator.comparingInt(Layout::generation))
        .toList();
  }

  @Nullable Layout findLayout(UUID id) {
    return layoutsById.get(id);
  }

  /**
   * Returns whether a generation never served, or a rollback of release 0.3.0 ended its history.
   */
  boolean isGivenUp(UUID id) {
    return abandonedIds.contains(id)
        || (findLayout(id) instanceof Layout layout
            && layout.generation() >= getCurrent().generation()
            && rollbackCountByLayout.getOrDefault(id, 0) < latest.rollbackCount());
  }

  /** Returns the latest layout whose change is known to be complete. */
  Layout getCurrent() {
    return latest.current();
  }
}
