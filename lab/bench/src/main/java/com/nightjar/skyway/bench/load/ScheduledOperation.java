package com.nightjar.skyway.bench.load;

import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.workload.Operation;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * An operation with the shared state that it needs. Whichever thread sends it owns it.
 *
 * @param acknowledgement completed when the plan is acknowledged, or with null if it never is
 * @param targets the {@code acknowledgement} of each plan that it replaces
 * @param encoded null if the request needs the ids of {@code targets}
 */
record ScheduledOperation(
    Operation operation,
    long dueMicros,
    Client client,
    @Nullable CompletableFuture<@Nullable Receipt> acknowledgement,
    List<CompletableFuture<@Nullable Receipt>> targets,
    @Nullable EncodedOperation encoded) {
  /** One operator in one region. {@code session} is the highest token that it has received. */
  record Client(int region, @Nullable AsciiString authorization, AtomicLong session) {}

  /** What a replacement needs of its target. */
  record Receipt(PlanId id, long session, long atMicros) {}
}
