package com.nightjar.skyway.bench.load;

import com.nightjar.skyway.checker.Outcome;
import com.nightjar.skyway.workload.Operation;

/** Receives each finished operation of a run, on the thread that called the runner. */
public interface OperationListener {
  /** {@code latencyMicros} is {@link RunStatistics#INFINITE_MICROS} without an answer. */
  void onFinished(Operation operation, Outcome outcome, long latencyMicros);

  /** Follows {@link #onFinished} of a refused operation, with the time until its last refusal. */
  default void onRefused(Operation operation, long latencyMicros) {}
}
