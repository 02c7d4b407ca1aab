package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.engine.EngineReader;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.history.WaitingReads;
import com.nightjar.skyway.replica.message.PartitionRequest;
import com.nightjar.skyway.replica.status.PartitionProgress;
import java.util.ArrayDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers the queries that need the engine, once the plans that they concern are decided. Large
 * ones run in slices, in a bounded share of the thread. New ones and those that have turned out
 * long take turns, one query of each at a time.
 */
final class PartitionReader {
  /** Large reads get one part in this many of the thread's time. */
  private static final int TIME_SHARE_DIVISOR = 5;

  private static final long MAX_CREDIT_MICROS = 4_000;

  /** The engine forgets a position after 5 s, so a read of this age gets three times the share. */
  private static final long URGENT_AGE_MICROS = 2_000_000;

  private static final int MAX_LARGE_READ_COUNT = 64;

  /** The clearance of a long flight needs less work. */
  private static final long MAX_SHORT_READ_MICROS = 4_000;

  /** A result further below the append position is stale. */
  private static final long MAX_CURRENT_LAG_MICROS = 5_000_000;

  private final Airspace airspace;
  private final EngineReader engine;
  private final PartitionHealth health;
  private final Supplier<PartitionProgress> getProgress;
  private final GenerationGate gate;
  private final WaitingReads waitingReads;
  private final ReadSlicer slicer;
  private final ArrayDeque<LargeRead<?>> shortReads = new ArrayDeque<>();
  private final ArrayDeque<LargeRead<?>> longReads = new ArrayDeque<>();
  private boolean areShortReadsFirst;
  private long creditMicros;
  private long creditedUntilMicros;

  PartitionReader(
      Airspace airspace,
      EngineReader engine,
      PartitionHealth health,
      GenerationGate gate,
      Supplier<PartitionProgress> getProgress) {
    this.gate = gate;
    this.airspace = airspace;
    this.engine = engine;
    this.health = health;
    this.getProgress = getProgress;
    waitingReads = new WaitingReads(health::getMonotonicMicros, health::hasLongOutage);
    slicer = new ReadSlicer(airspace, engine);
  }

  <T> void startRead(PartitionRequest.Read<T> read, ResponseHandler<ReadResult<T>> handler) {
    if (read.query().isLarge(airspace)) {
      startLargeRead(read, handler);
    } else {
      waitingReads.startRead(
          () -> evaluateSmallRead(read),
          read.query() instanceof Query.DryRun ? createSlicingHandler(read, handler) : handler,
          health.getMonotonicMicros());
    }
  }

  private <T> void startLargeRead(
      PartitionRequest.Read<T> read, ResponseHandler<ReadResult<T>> handler) {
    waitingReads.startRead(
        () -> findPosition(read),
        ResponseHandlers.createHandler(
            position -> addLargeRead(read.query(), position, handler), handler::onError),
        health.getMonotonicMicros());
  }

  /** No operator's share bounds the number of small dry runs, so they get half of the queue. */
  private <T> ResponseHandler<ReadResult<T>> createSlicingHandler(
      PartitionRequest.Read<T> read, ResponseHandler<ReadResult<T>> handler) {
    return ResponseHandlers.createHandler(
        handler::onResult,
        error -> {
          if (error instanceof ReadSlicer.LongSearchException
              && countLargeReads() < MAX_LARGE_READ_COUNT / 2) {
            startLargeRead(read, handler);
          } else {
            handler.onError(error);
          }
        });
  }

  /** See {@link ReadSlicer#findDecidedPlan}. */
  @Nullable DecidedPlan findDecidedPlan(EncodedPlan plan) {
    return slicer.findDecidedPlan(plan);
  }

  /** Runs {@code retry} once the lookup of {@code plan} needs no damaged block. */
  void waitForRepair(EncodedPlan plan, Runnable retry, ResponseHandler<?> handler) {
    waitingReads.startRead(
        () -> {
          var _ = findDecidedPlan(plan);
          return true;
        },
        ResponseHandlers.createHandler(_ -> retry.run(), handler::onError),
        health.getMonotonicMicros());
  }

  /** Answers a plan that is sent again. Whether it is still active is a read at {@code session}. */
  void repeatVerdict(DecidedPlan plan, long session, ResponseHandler<Acknowledgement> handler) {
    if (plan.verdict().status() != Status.ADMITTED) {
      handler.onResult(Acknowledgement.of(plan, null));
      return;
    }
    startRead(
        new PartitionRequest.Read<>(new Query.PlanById(plan.getId()), ReadBound.ofSession(session)),
        ResponseHandlers.createHandler(
            result -> {
              if (result.isStale() && result.value().replacedBy() == null) {
                handler.onError(
                    new RequestException(
                        ErrorCode.UNAVAILABLE,
                        "plan %s is saved, but the node has no majority to confirm that it is active"
                            .formatted(plan.getId())));
              } else {
                handler.onResult(Acknowledgement.of(plan, result.value().replacedBy()));
              }
            },
            handler::onError));
  }

  void retryReads(long nowMicros) {
    waitingReads.retryReads(nowMicros);
    if (countLargeReads() == 0) {
      return;
    }
    int weight =
        nowMicros - (longReads.isEmpty() ? shortReads : longReads).getFirst().startMicros
                > URGENT_AGE_MICROS
            ? 3
            : 1;
    creditMicros =
        Math.min(
            weight * MAX_CREDIT_MICROS,
            creditMicros + weight * (nowMicros - creditedUntilMicros) / TIME_SHARE_DIVISOR);
    creditedUntilMicros = nowMicros;
    if (creditMicros > 0) {
      areShortReadsFirst = !areShortReadsFirst;
      runLargeReads(areShortReadsFirst ? shortReads : longReads);
      runLargeReads(areShortReadsFirst ? longReads : shortReads);
    }
  }

  private void runLargeReads(ArrayDeque<LargeRead<?>> reads) {
    for (int count = reads.size(); count > 0 && creditMicros > 0; count--) {
      reads.removeFirst().runSlices(reads);
    }
  }

  private int countLargeReads() {
    return shortReads.size() + longReads.size();
  }

  int getWaitingCount() {
    return waitingReads.getCount() + countLargeReads();
  }

  /** Returns the position of the read, or null until the engine has indexed it. */
  private @Nullable Long findPosition(PartitionRequest.Read<?> read) {
    health.requireServing();
    // The router has checked the age, but by its own clock and perhaps long ago.
    Window window = read.query().findWindow();
    if (window != null) {
      PlanValidator.validateWindowStart(window, Positions.getMicros(engine.getAppendPosition()));
    }
    long position = read.bound().choosePosition(engine.getAppendPosition());
    gate.getRange().requirePosition(position);
    return position <= engine.getIndexedPosition() ? position : null;
  }

  /** Answers below a deferred plan that concerns the read, if the bound allows that. */
  private <T> @Nullable ReadResult<T> evaluateSmallRead(PartitionRequest.Read<T> read) {
    Long position = findPosition(read);
    if (position == null) {
      return null;
    }
    ReadResult<T> result = evaluateAtOnce(read.query(), position);
    long lowerPosition = read.bound().choosePosition(engine.getAppliedPosition());
    if (result != null || lowerPosition == position) {
      return result;
    }
    result = evaluateAtOnce(read.query(), lowerPosition);
    return result == null || Positions.getMicros(position - lowerPosition) < MAX_CURRENT_LAG_MICROS
        ? result
        : new ReadResult<>(lowerPosition, result.value(), /* isStale= */ true, 0);
  }

  private <T> @Nullable ReadResult<T> evaluateAtOnce(Query<T> query, long position) {
    T value = slicer.evaluateQuery(query, position);
    return value == null ? null : createResult(position, value, 0);
  }

  private <T> ReadResult<T> createResult(long position, T value, long costMicros) {
    return new ReadResult<>(
        position, value, getProgress.get().isStale(health.getMonotonicMicros()), costMicros);
  }

  private <T> void addLargeRead(
      Query<T> query, long position, ResponseHandler<ReadResult<T>> handler) {
    if (countLargeReads() >= MAX_LARGE_READ_COUNT) {
      handler.onError(
          new RequestException(
              ErrorCode.OVERLOADED,
              "the node runs its limit of %d large reads".formatted(MAX_LARGE_READ_COUNT)));
      return;
    }
    if (countLargeReads() == 0) {
      creditedUntilMicros = health.getMonotonicMicros();
    }
    try {
      shortReads.add(new LargeRead<>(slicer.sliceQuery(query, position), position, handler));
    } catch (RequestException error) {
      handler.onError(error);
    }
  }

  private final class LargeRead<T> {
    private final ReadSlicer.Slices<T> slices;
    private final long position;
    private final ResponseHandler<ReadResult<T>> handler;
    private final long startMicros = health.getMonotonicMicros();
    private long sliceIndex;
    private long costMicros;

    LargeRead(ReadSlicer.Slices<T> slices, long position, ResponseHandler<ReadResult<T>> handler) {
      this.slices = slices;
      this.position = position;
      this.handler = handler;
    }

    /** Answers the read, or queues it again: behind the others if it waits for a verdict. */
    void runSlices(ArrayDeque<LargeRead<?>> queue) {
      boolean isWaiting = false;
      try {
        while (!isWaiting && creditMicros > 0 && sliceIndex < slices.count()) {
          long sliceStartMicros = health.getMonotonicMicros();
          isWaiting = !slices.runSlice().test(sliceIndex);
          long sliceMicros = Math.max(1, health.getMonotonicMicros() - sliceStartMicros);
          costMicros += sliceMicros;
          creditMicros -= sliceMicros;
          sliceIndex += isWaiting ? 0 : 1;
        }
        if (isWaiting) {
          waitingReads.requireWaitAllowed(startMicros, health.getMonotonicMicros());
        }
      } catch (RequestException error) {
        handler.onError(error);
        return;
      }
      if (sliceIndex == slices.count()) {
        handler.onResult(createResult(position, slices.getValue().get(), costMicros));
      } else if (queue == shortReads && costMicros > MAX_SHORT_READ_MICROS) {
        longReads.addLast(this);
      } else if (isWaiting) {
        queue.addLast(this);
      } else {
        queue.addFirst(this);
      }
    }
  }
}
