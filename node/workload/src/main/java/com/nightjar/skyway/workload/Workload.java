package com.nightjar.skyway.workload;

import com.nightjar.skyway.model.AirspaceConfig;
import java.io.Closeable;
import java.io.IOException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An airspace and its operations in rising send time. It is read once, by one thread. */
public interface Workload extends Closeable {
  /** The operator that sends the bursts of a generated workload, and nothing else. */
  String BURST_OPERATOR = "burst-operator";

  AirspaceConfig getAirspace();

  /** Returns the next operation, or null after the last. */
  @Nullable Operation readOperation();

  /**
   * Returns a test that accepts at least the references of the plans that later plans replace, so
   * that a sender need not remember the others.
   */
  Predicate<String> createTargetFilter() throws IOException;

  @Override
  default void close() throws IOException {}
}
