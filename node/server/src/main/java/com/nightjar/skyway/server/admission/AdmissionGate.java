package com.nightjar.skyway.server.admission;

import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.PlanSize;
import com.nightjar.skyway.replica.NodeLoad;
import com.nightjar.skyway.server.security.Caller;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Runs the {@link AdmissionPolicy} for all API threads. It is thread-safe. */
public final class AdmissionGate implements AutoCloseable {
  private static final long POLL_INTERVAL_MICROS = 1_000;
  private static final long MAX_QUEUED_BYTES = 512L << 20;
  private static final int HEAP_DIVISOR = 24;

  private final AdmissionPolicy policy =
      new AdmissionPolicy(
          Math.min(MAX_QUEUED_BYTES, Runtime.getRuntime().maxMemory() / HEAP_DIVISOR));
  private final long originNanos = System.nanoTime();
  private @Nullable Thread controlThread;
  private long configurationVersion;
  private volatile long linkBacklogMicros;
  private volatile boolean isPolling;
  private boolean isClosed;
  private boolean isOverloadSimulated;

  public AdmissionGate(MeterRegistry registry) {
    Gauge.builder(
            "skyway.admission.queued.bytes", () -> readPolicy(AdmissionPolicy::getQueuedBytes))
        .description("Memory of the requests that wait for their operator's turn")
        .register(registry);
    Gauge.builder(
            "skyway.admission.node.rate", () -> readPolicy(state -> state.getRates().nodeRate()))
        .description("Usual plans a second that this node accepts; 1e9 while it is not limiting")
        .register(registry);
    Gauge.builder(
            "skyway.admission.operator.rate",
            () -> readPolicy(state -> state.getRates().operatorRate()))
        .description("Usual plans a second that this node accepts from one operator")
        .register(registry);
    Gauge.builder("skyway.admission.link.backlog.seconds", () -> linkBacklogMicros / 1e6)
        .description(
            "How long a new plan waits for congested links; 0 while they are not congested")
        .register(registry);
    Gauge.builder(
            "skyway.admission.delayed.refusals",
            () -> readPolicy(AdmissionPolicy::getDelayedRefusalCount))
        .description("Refusals that wait because their clients retry before Retry-After")
        .register(registry);
    FunctionCounter.builder(
            "skyway.admission.refusals",
            this,
            gate -> gate.readPolicy(AdmissionPolicy::getRefusalCount))
        .description("Requests that were refused for overload before they were parsed")
        .register(registry);
  }

  /** Measures the node's load for the control thread. */
  public interface LoadSource {
    /** While {@code isShedding} holds, the time that requests wait in the sockets is delay. */
    NodeLoad measureLoad(boolean isShedding);
  }

  /** Starts the thread that measures the load and starts the queued requests. */
  public synchronized void startControl(LoadSource loadSource) {
    controlThread =
        Thread.ofPlatform().name("admission").daemon().start(() -> runControl(loadSource));
  }

  /** Sets what learns of a failure of the thread that {@link #startControl} has started. */
  public synchronized void setFailureHandler(Thread.UncaughtExceptionHandler handler) {
    Objects.requireNonNull(controlThread).setUncaughtExceptionHandler(handler);
  }

  /**
   * Reports how long requests wait in the sockets. Returns {@link NodeLoad#hasRetryBacklog} for
   * this node.
   */
  public synchronized boolean recordInputDelay(long delayMicros) {
    return policy.recordInputDelay(delayMicros);
  }

  /** Makes the node queue or refuse every request, so that a warm-up gets that code compiled. */
  public synchronized void simulateOverload(boolean isOverloaded) {
    isOverloadSimulated = isOverloaded;
  }

  public synchronized boolean hasDelayedRefusals() {
    return policy.getDelayedRefusalCount() > 0;
  }

  /** Adopts the operators' request rates, if {@code configuration} is new. */
  public synchronized void applyConfiguration(Configuration configuration) {
    if (configuration.getVersion() > configurationVersion) {
      configurationVersion = configuration.getVersion();
      Map<String, Long> rateByOperator = new HashMap<>();
      configuration
          .getSettingsByOperator()
          .forEach((operator, settings) ->
              rateByOperator.computeIfAbsent(operator, _ -> settings.maxRequestRate()));
      policy.setQuotaRates(rateByOperator);
    }
  }

  /** Returns whether the request may start now. Otherwise it needs {@link #queueRequest}. */
  public synchronized boolean tryStartRequest(Caller caller, RequestContent content) {
    return !isClosed
        && !isOverloadSimulated
        && policy.tryStartRequest(getOperator(caller), content, getNowMicros());
  }

  /**
   * Yields the result of either {@code operation}, in the caller's turn, or {@code refuser}. Each
   * runs on {@code executor}, unless the refusal is immediate.
   */
  public <T> CompletableFuture<T> queueRequest(
      Caller caller,
      RequestContent content,
      Executor executor,
      Supplier<CompletableFuture<T>> operation,
      Function<Refusal, CompletableFuture<T>> refuser) {
    QueuedCall<T> call =
        new QueuedCall<>(
            getOperator(caller),
            content,
            executor,
            () -> {
              caller.accessCheck().run();
              return operation.get();
            },
            refuser);
    Refusal refusal = offerRequest(call);
    return refusal == null ? call.result : refuser.apply(refusal);
  }

  private synchronized @Nullable Refusal offerRequest(QueuedRequest request) {
    if (isClosed) {
      return Refusal.SHUTTING_DOWN;
    }
    if (!isPolling) {
      isPolling = true;
      LockSupport.unpark(controlThread);
    }
    return isOverloadSimulated
        ? policy.queueWarmUpRequest(request, getNowMicros())
        : policy.queueRequest(request, getNowMicros());
  }

  /** Adds to the cost of a request that has started, which delays the caller's later ones. */
  public synchronized void chargeCaller(Caller caller, double cost, boolean isUrgent) {
    policy.chargeOperator(getOperator(caller), cost, caller.isAuthority(), isUrgent);
  }

  /** Returns whether any request waits, so that priorities matter. */
  public boolean hasQueuedRequests() {
    return isPolling;
  }

  /** Takes back the advantage of a submission that has turned out not to be urgent. */
  public synchronized void revokePriority(Caller caller, boolean isRetiming) {
    policy.revokePriority(getOperator(caller), isRetiming);
  }

  /** Charges for the children of a request's H3 parents, which its body's size does not show. */
  public synchronized void chargeExpansion(
      Caller caller, long cellCount, boolean isSubmission, boolean isUrgent) {
    chargeCaller(caller, RequestCost.estimateExpansion(cellCount), isUrgent);
    if (isSubmission) {
      // A child is encoded in one byte, and a full tile of a large set in two.
      long byteCount =
          cellCount <= PlanSize.MAX_SMALL_PLAN_SIZE
              ? cellCount
              : 2 * cellCount / PlanSize.TILE_CELL_COUNT;
      policy.chargeLinks(getOperator(caller), byteCount);
    }
  }

  /** Must follow the parsing of each body above {@link RequestCost#MAX_INLINE_BYTES}. */
  public synchronized void finishParsing(Caller caller, int byteCount) {
    policy.finishParsing(getOperator(caller), byteCount);
  }

  /** Refuses the requests that wait, and all later ones. */
  @Override
  public synchronized void close() {
    isClosed = true;
    policy.refuseAllRequests();
  }

  private void runControl(LoadSource loadSource) {
    long measurementMicros = getNowMicros() + Usage.INTERVAL_MICROS;
    boolean isShedding = false;
    while (true) {
      NodeLoad load =
          getNowMicros() >= measurementMicros ? loadSource.measureLoad(isShedding) : null;
      long sleepMicros;
      synchronized (this) {
        if (isClosed) {
          return;
        }
        long nowMicros = getNowMicros();
        if (load != null) {
          linkBacklogMicros = load.linkBacklogMicros();
          policy.recordLoad(load, nowMicros);
          isShedding = policy.isShedding(nowMicros);
          measurementMicros = nowMicros + Usage.INTERVAL_MICROS;
        }
        isPolling = policy.pollRequests(nowMicros);
        sleepMicros = isPolling ? POLL_INTERVAL_MICROS : measurementMicros - nowMicros;
      }
      LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(sleepMicros));
    }
  }

  private synchronized double readPolicy(ToDoubleFunction<AdmissionPolicy> reader) {
    return reader.applyAsDouble(policy);
  }

  private long getNowMicros() {
    return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - originNanos);
  }

  private static String getOperator(Caller caller) {
    return Objects.requireNonNullElse(caller.operator(), FairQueue.ANONYMOUS_OPERATOR);
  }

  /** Completes on its executor, so that no dependent step runs under the gate's lock. */
  private static final class QueuedCall<T> extends QueuedRequest {
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final Executor executor;
    private final Function<Refusal, CompletableFuture<T>> refuser;
    private Supplier<CompletableFuture<T>> operation;

    QueuedCall(
        String operator,
        RequestContent content,
        Executor executor,
        Supplier<CompletableFuture<T>> operation,
        Function<Refusal, CompletableFuture<T>> refuser) {
      super(operator, content);
      this.refuser = refuser;
      this.executor = executor;
      this.operation = operation;
    }

    @Override
    void startRequest() {
      try {
        executor.execute(this::runOperation);
      } catch (RuntimeException rejection) {
        result.completeExceptionally(rejection);
      }
    }

    @Override
    void rejectRequest(Refusal refusal) {
      operation = () -> refuser.apply(refusal);
    }

    @Override
    void sendRefusal() {
      startRequest();
    }

    /** A composed future would wrap each refusal in an exception with a stack trace. */
    private void runOperation() {
      try {
        var _ =
            operation
                .get()
                .handle((value, failure) ->
                    failure == null
                        ? result.complete(value)
                        : result.completeExceptionally(failure));
      } catch (RuntimeException failure) {
        result.completeExceptionally(failure);
      }
    }
  }
}
