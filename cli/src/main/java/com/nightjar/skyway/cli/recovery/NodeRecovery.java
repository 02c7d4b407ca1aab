package com.nightjar.skyway.cli.recovery;

import com.nightjar.skyway.api.RecoveryAnswer;
import com.nightjar.skyway.api.RecoveryAnswer.LayoutRecovery;
import com.nightjar.skyway.model.Topology;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A node that has answered, and the state of its recovery in {@code layoutId}, or in its serving
 * layout.
 */
record NodeRecovery(Topology.Node node, @Nullable UUID layoutId, RecoveryAnswer state) {
  List<LayoutRecovery> listLayouts() {
    return Objects.requireNonNullElse(state.layouts(), List.of());
  }

  /** Returns the part of this answer that concerns the layout {@code id}, if there is one. */
  Optional<NodeRecovery> selectLayout(@Nullable UUID id) {
    return id == null
        ? Optional.of(this)
        : listLayouts().stream()
            .filter(layout -> layout.id().equals(id))
            .findFirst()
            .map(LayoutRecovery::recovery)
            .map(recovery -> new NodeRecovery(node, id, recovery));
  }

  static String joinNames(List<NodeRecovery> nodes) {
    return nodes.stream()
        .map(answer -> answer.node().name())
        .distinct()
        .collect(Collectors.joining(", "));
  }
}
