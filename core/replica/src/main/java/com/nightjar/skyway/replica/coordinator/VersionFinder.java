package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.VersionSearch;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.status.StatusRegistry;
import java.util.Objects;

/** Reads the earlier plans of amended flights for a {@link VersionSearch}. */
final class VersionFinder {
  private static final long TIMEOUT_MICROS = 5_000_000;

  private final StatusRegistry registry;
  private final PlanFinder finder;
  private final WorkerResources resources;

  VersionFinder(StatusRegistry registry, PlanFinder finder, WorkerResources resources) {
    this.resources = resources;
    this.registry = registry;
    this.finder = finder;
  }

  /** Completes {@code search}, and then runs {@code onComplete}. */
  void readTargets(VersionSearch search, Runnable onComplete, ResponseHandler<?> errorHandler) {
    new Lookup(search, onComplete, errorHandler).readNextTarget();
  }

  private final class Lookup implements ResponseHandler<PlanState> {
    private final VersionSearch search;
    private final Runnable onComplete;
    private final ResponseHandler<?> errorHandler;
    private final long deadlineMicros = registry.getMonotonicMicros() + TIMEOUT_MICROS;

    Lookup(VersionSearch search, Runnable onComplete, ResponseHandler<?> errorHandler) {
      this.search = search;
      this.onComplete = onComplete;
      this.errorHandler = errorHandler;
    }

    void readNextTarget() {
      PlanId id = search.findNextTarget();
      if (id == null) {
        onComplete.run();
      } else if (registry.getMonotonicMicros() > deadlineMicros) {
        errorHandler.onError(
            new RequestException(
                ErrorCode.UNAVAILABLE,
                "the earlier plans of the amended flights were not read in time; the plan is not saved"));
      } else {
        // Only the content is needed, which never changes.
        finder.findPlan("replaces", id, Positions.ORIGIN, this);
      }
    }

    @Override
    public void onResult(PlanState state) {
      DecidedPlan target = Objects.requireNonNull(state.decided());
      resources
          .guard()
          .runComputation(
              () -> {
                search.addTarget(target.plan().decodePlan(), target.getFiledMicros());
                return search;
              },
              _ -> resources.tasks().addTask(this::readNextTarget),
              errorHandler);
    }

    @Override
    public void onError(RequestException error) {
      // A salvage can keep an amendment without its target.
      if (error.getCode() == ErrorCode.ARCHIVED || error.getCode() == ErrorCode.NOT_FOUND) {
        search.skipArchivedTarget();
        resources.tasks().addTask(this::readNextTarget);
      } else {
        errorHandler.onError(error);
      }
    }
  }
}
