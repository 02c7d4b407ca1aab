package com.nightjar.skyway.engine;

import com.nightjar.skyway.model.PlanHistory;

/** Creates engines. */
public final class Engines {
  private Engines() {}

  /** Returns an empty engine whose {@code through} is the origin. */
  public static Engine createEngine(
      EngineConfig config, PlanHistory history, EngineListener listener) {
    throw new UnsupportedOperationException("the engine is not implemented yet");
  }
}
