package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.certificate.ClassCertificates;
import com.nightjar.skyway.engine.certificate.Commutativity;
import com.nightjar.skyway.model.PlanHistory;

/** Creates engines. */
public final class Engines {
  private Engines() {}

  /** Returns an empty engine whose {@code through} is the origin. */
  public static Engine createEngine(
      EngineConfig config, PlanHistory history, EngineListener listener) {
    return createEngine(config, ClassCertificates.STANDARD, history, listener);
  }

  /** Returns an engine that suspends each evaluation as often as it can, for simulations. */
  public static Engine createFinelySlicedEngine(
      EngineConfig config, PlanHistory history, EngineListener listener) {
    return new ShardEngine(
        config, ClassCertificates.STANDARD, history, listener, /* sliceCost= */ 1);
  }

  /**
   * Returns an engine that trusts {@code certificates}. A weaker table gives the same verdicts
   * later. A false one gives wrong verdicts, and serves as a test control: with {@link
   * Commutativity#ALWAYS} the engine checks a plan against the decided plans only.
   */
  public static Engine createEngine(
      EngineConfig config,
      ClassCertificates certificates,
      PlanHistory history,
      EngineListener listener) {
    return new ShardEngine(config, certificates, history, listener, Evaluation.SLICE_COST);
  }
}
