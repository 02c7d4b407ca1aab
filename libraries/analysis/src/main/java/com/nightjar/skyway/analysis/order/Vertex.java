package com.nightjar.skyway.analysis.order;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Footprint;
import com.nightjar.skyway.model.Status;
import org.jspecify.annotations.Nullable;

/** A plan in or before the range. Vertices are equal only if identical. */
final class Vertex {
  final DecidedPlan decided;
  final Footprint footprint;

  /** The admitted plan of the range that replaces this one. */
  @Nullable Vertex replacement;

  Vertex(DecidedPlan decided, Airspace airspace) {
    this(decided, new Footprint(decided.plan().decodePlan(), airspace));
  }

  /** {@code footprint} may be that of a part of the plan. */
  Vertex(DecidedPlan decided, Footprint footprint) {
    this.decided = decided;
    this.footprint = footprint;
  }

  long getPosition() {
    return decided.position();
  }

  Status getStatus() {
    return decided.verdict().status();
  }

  /** Returns the plan at which this one stops counting. A quarantined plan counts only itself. */
  @Nullable Vertex findRelease() {
    return getStatus() == Status.QUARANTINED ? this : replacement;
  }
}
