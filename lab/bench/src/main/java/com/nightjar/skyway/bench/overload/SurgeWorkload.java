package com.nightjar.skyway.bench.overload;

import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.workload.Operation;
import com.nightjar.skyway.workload.Workload;
import java.io.IOException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends the operations of {@code source} faster during {@code surge}. */
record SurgeWorkload(Workload source, Disturbance surge) implements Workload {
  @Override
  public AirspaceConfig getAirspace() {
    return source.getAirspace();
  }

  @Override
  public Predicate<String> createTargetFilter() throws IOException {
    return source.createTargetFilter();
  }

  @Override
  public @Nullable Operation readOperation() {
    return switch (source.readOperation()) {
      case null -> null;
      case Operation.Submit submit ->
          new Operation.Submit(
              surge.getSendMicros(submit.atMicros()),
              submit.region(),
              submit.plan(),
              submit.targetReferences());
      case Operation.Read read ->
          new Operation.Read(
              surge.getSendMicros(read.atMicros()),
              read.region(),
              read.operator(),
              read.cells(),
              read.window());
    };
  }
}
