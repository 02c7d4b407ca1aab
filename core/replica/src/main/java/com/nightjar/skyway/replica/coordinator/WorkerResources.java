package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.replica.ReadOnlyGuard;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** What the requests that one worker coordinates share, so that none can stop the worker. */
record WorkerResources(TaskQueue tasks, ByteBudget memory, ReadOnlyGuard guard) {
  WorkerResources(LongSupplier clock, Consumer<RuntimeException> reportDefect) {
    this(new TaskQueue(clock), new ByteBudget(), new ReadOnlyGuard(reportDefect));
  }
}
