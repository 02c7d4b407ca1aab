package com.nightjar.skyway.bench.load;

import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.workload.Operation;
import com.nightjar.skyway.workload.Workload;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads a workload ahead of its send times on one thread, and deals it out to the workers. */
final class Dispatcher {
  private static final CompletableFuture<ScheduledOperation.@Nullable Receipt> MISSING_TARGET =
      CompletableFuture.completedFuture(null);

  private record ClientKey(String operator, String region) {}

  private final RunContext context;
  private final Workload workload;
  private final Predicate<String> isTarget;
  private final Map<ClientKey, ScheduledOperation.Client> clients = new HashMap<>();
  private final Map<String, AsciiString> authorizationByOperator = new HashMap<>();
  private final Map<String, CompletableFuture<ScheduledOperation.@Nullable Receipt>>
      acknowledgements = new HashMap<>();
  private volatile long totalCount = -1;

  Dispatcher(RunContext context, Workload workload, Predicate<String> isTarget) {
    this.context = context;
    this.workload = workload;
    this.isTarget = isTarget;
  }

  /** Returns the number of operations once all are dispatched, and -1 before. */
  long getTotalCount() {
    return totalCount;
  }

  /** Returns after the last operation, or when the thread is interrupted. */
  void dispatchOperations(List<Worker> workers) {
    long count = 0;
    try {
      for (Operation next = workload.readOperation();
          next != null;
          next = workload.readOperation()) {
        ScheduledOperation scheduled = scheduleOperation(next);
        waitUntilNear(scheduled.dueMicros());
        workers.get((int) (count++ % workers.size())).enqueueOperation(scheduled);
      }
      totalCount = count;
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  /** Sleeping in long steps costs fewer wake-ups than blocking on a full queue. */
  private static void waitUntilNear(long dueMicros) throws InterruptedException {
    while (dueMicros - RunClock.getMicros() > 200_000) {
      Thread.sleep(20);
    }
  }

  private ScheduledOperation scheduleOperation(Operation operation) {
    ScheduledOperation.Client client =
        clients.computeIfAbsent(
            new ClientKey(operation.operator(), operation.region()), this::createClient);
    long dueMicros =
        context.getStartMicros() + context.getConfig().sending().getDueMicros(operation.atMicros());
    if (!(operation instanceof Operation.Submit submit)) {
      return new ScheduledOperation(
          operation,
          dueMicros,
          client,
          null,
          List.of(),
          EncodedOperation.create(context, operation, List.of()));
    }
    List<CompletableFuture<ScheduledOperation.@Nullable Receipt>> targets = new ArrayList<>(0);
    for (String reference : submit.targetReferences()) {
      targets.add(acknowledgements.getOrDefault(reference, MISSING_TARGET));
    }
    CompletableFuture<ScheduledOperation.@Nullable Receipt> acknowledgement = null;
    if (isTarget.test(submit.plan().reference())) {
      acknowledgement = new CompletableFuture<>();
      acknowledgements.put(submit.plan().reference(), acknowledgement);
    }
    // This thread has time ahead of the schedule, and the plan in its cache.
    EncodedOperation encoded =
        targets.isEmpty() ? EncodedOperation.create(context, operation, List.of()) : null;
    return new ScheduledOperation(operation, dueMicros, client, acknowledgement, targets, encoded);
  }

  private ScheduledOperation.Client createClient(ClientKey key) {
    TargetCluster cluster = context.getCluster();
    List<String> regionNames =
        cluster.topology().regions().stream().map(Topology.Region::name).toList();
    if (!regionNames.contains(key.region())) {
      throw RequestException.createInvalid(
          "the workload has region \"%s\", expected one of %s; generate it with --topology",
          key.region(), regionNames);
    }
    // HPACK looks this type up by a cached hash, and copies it at once.
    AsciiString authorization =
        cluster.security() instanceof TargetCluster.Security security
            ? authorizationByOperator.computeIfAbsent(
                key.operator(),
                operator -> new AsciiString("Bearer " + security.tokenIssuer().apply(operator)))
            : null;
    return new ScheduledOperation.Client(
        regionNames.indexOf(key.region()), authorization, new AtomicLong());
  }
}
