package com.nightjar.skyway.lab;

import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.workload.GeneratedWorkload;
import com.nightjar.skyway.workload.Operation;
import com.nightjar.skyway.workload.Workload;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the parts of a generated workload send together. Each part has a demand peak of its own. */
final class MergedWorkload implements Workload {
  private record NextOperation(Operation operation, GeneratedWorkload part) {}

  private final GeneratedWorkload firstPart;
  private final PriorityQueue<NextOperation> nextOperations =
      new PriorityQueue<>(Comparator.comparingLong(next -> next.operation().atMicros()));

  MergedWorkload(List<GeneratedWorkload> parts) {
    firstPart = parts.getFirst();
    parts.forEach(this::enqueueNextOperation);
  }

  @Override
  public AirspaceConfig getAirspace() {
    return firstPart.getAirspace();
  }

  @Override
  public @Nullable Operation readOperation() {
    NextOperation next = nextOperations.poll();
    if (next == null) {
      return null;
    }
    enqueueNextOperation(next.part());
    return next.operation();
  }

  @Override
  public Predicate<String> createTargetFilter() {
    return firstPart.createTargetFilter();
  }

  private void enqueueNextOperation(GeneratedWorkload part) {
    if (part.readOperation() instanceof Operation operation) {
      nextOperations.add(new NextOperation(operation, part));
    }
  }
}
