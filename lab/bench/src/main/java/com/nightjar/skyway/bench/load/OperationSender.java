package com.nightjar.skyway.bench.load;

import com.nightjar.skyway.api.OccupancyAnswer;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.checker.HistoryEntry;
import com.nightjar.skyway.checker.Outcome;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.workload.Operation;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Takes one operation through its attempts. After 503, 504 or no answer it tries the next-nearest
 * region, and avoids the node for a second. A 429 is final, because a retry would add to the
 * overload that the run measures.
 */
final class OperationSender {
  private static final AsciiString SESSION_HEADER = AsciiString.cached("skyway-session");
  private static final long BACKOFF_STEP_MICROS = 20_000;
  private static final long MAX_BACKOFF_MICROS = 500_000;
  private static final long POLL_DELAY_MICROS = 50_000;

  private final RunContext context;
  private final Worker worker;
  private final ScheduledOperation scheduled;
  private long readyMicros;
  private long sendMicros;
  private long requestSession;
  private @Nullable PostRequest request;
  private int shard;
  private @Nullable PlanId id;
  private long acknowledgedSession;
  private boolean mayBeSaved;
  private int retryCount;
  private boolean isSteered;
  private @Nullable String failure;

  OperationSender(RunContext context, Worker worker, ScheduledOperation scheduled) {
    this.context = context;
    this.worker = worker;
    this.scheduled = scheduled;
    readyMicros = scheduled.dueMicros();
  }

  void startOperation() {
    if (!context.admitOperation()) {
      skipOperation("too many operations are outstanding");
    } else if (scheduled.targets().isEmpty()) {
      prepareRequest();
    } else {
      var _ =
          CompletableFuture.allOf(scheduled.targets().toArray(CompletableFuture<?>[]::new))
              .thenRun(() -> worker.scheduleTask(this::prepareRequest, 0));
    }
  }

  private void prepareRequest() {
    requestSession = scheduled.client().session().get();
    List<PlanId> targetIds = new ArrayList<>(scheduled.targets().size());
    for (CompletableFuture<ScheduledOperation.@Nullable Receipt> target : scheduled.targets()) {
      ScheduledOperation.Receipt receipt = target.join();
      if (receipt == null) {
        skipOperation("a plan in replaces_references was not acknowledged");
        return;
      }
      targetIds.add(receipt.id());
      requestSession = Math.max(requestSession, receipt.session());
      readyMicros = Math.max(readyMicros, receipt.atMicros());
    }
    EncodedOperation encoded =
        scheduled.encoded() != null
            ? scheduled.encoded()
            : EncodedOperation.create(context, scheduled.operation(), targetIds);
    id = encoded.id();
    shard = encoded.shard();
    request = createRequest(encoded.target(), encoded.body());
    sendMicros = RunClock.getMicros();
    sendAttempt();
  }

  private PostRequest createRequest(String target, byte[] body) {
    List<Map.Entry<CharSequence, CharSequence>> headers = new ArrayList<>(2);
    if (requestSession != 0) {
      headers.add(Map.entry(SESSION_HEADER, Positions.formatPosition(requestSession)));
    }
    if (scheduled.client().authorization() instanceof AsciiString authorization) {
      headers.add(Map.entry(HttpHeaderNames.AUTHORIZATION, authorization));
    }
    return new PostRequest(target, headers, body);
  }

  private void sendAttempt() {
    Topology topology = context.getCluster().topology();
    LoadConfig.Routing routing = context.getConfig().sending().routing();
    int region = scheduled.client().region();
    int homeNode =
        worker.selectNode(
            region,
            routing == LoadConfig.Routing.RANDOM
                ? ThreadLocalRandom.current().nextInt(topology.getShardCount())
                : shard,
            retryCount);
    int node =
        routing == LoadConfig.Routing.STEERED && topology.getRegion(homeNode) == region
            ? worker.steerRequest(homeNode)
            : homeNode;
    isSteered |= node != homeNode;
    if (topology.getRegion(node) == topology.getRegion(homeNode)) {
      sendToNode(node);
    } else {
      // A generator has no delay to any region, so it adds the one that a steered client has.
      worker.scheduleTask(
          () -> sendToNode(node), context.getRoundTripMicros(region, topology.getRegion(node)));
    }
  }

  private void sendToNode(int node) {
    worker.sendRequest(
        node,
        Objects.requireNonNull(request),
        (status, answer) -> handleResponse(node, status, answer));
  }

  private void handleResponse(int node, int status, byte[] answer) {
    if (status == 200 || status == 202) {
      try {
        handleSuccess(answer);
      } catch (IOException exception) {
        throw new UncheckedIOException(
            "malformed answer from %s: %s"
                .formatted(context.getAuthority(node), exception.getMessage()),
            exception);
      }
      return;
    }
    failure =
        "%s%s: %.300s"
            .formatted(
                context.getAuthority(node),
                status > 0 ? " answered " + status : "",
                new String(answer, StandardCharsets.UTF_8));
    if (status >= 400 && status < 500) {
      finishWithoutResponse(status == 429 ? Outcome.REFUSED : Outcome.REJECTED);
      return;
    }
    mayBeSaved |= status != 503 && status != HttpAttempt.NOT_SENT;
    worker.suspectNode(node);
    long backoffMicros = Math.min(retryCount * BACKOFF_STEP_MICROS, MAX_BACKOFF_MICROS);
    retryCount++;
    resendAfter(backoffMicros);
  }

  private void handleSuccess(byte[] json) throws IOException {
    long nowMicros = RunClock.getMicros();
    HistoryEntry.Exchange exchange =
        new HistoryEntry.Exchange(Outcome.ANSWERED, sendMicros, nowMicros, requestSession);
    Airspace airspace = context.getCluster().airspace();
    if (scheduled.operation() instanceof Operation.Read read) {
      OccupancyAnswer answer = ResponseJson.parseResponse(json, OccupancyAnswer.class);
      if (!answer.appliedSet().plus().isEmpty()) {
        throw new IOException("applied_set.plus is not empty, which a history cannot express");
      }
      finishOperation(
          new HistoryEntry.Read(
              exchange,
              read.cells(),
              read.resolveWindow(context.getBaseSeconds()),
              Positions.parsePosition("through", answer.appliedSet().through()),
              answer.entries().stream().map(entry -> convertEntry(entry, airspace)).toList()));
      return;
    }
    SubmitAnswer answer = ResponseJson.parseResponse(json, SubmitAnswer.class);
    if (!answer.id().equals(id)) {
      throw new IOException("id is %s, expected %s".formatted(answer.id(), id));
    }
    acknowledgedSession =
        Math.max(acknowledgedSession, Positions.parsePosition("session", answer.session()));
    scheduled.client().session().accumulateAndGet(acknowledgedSession, Math::max);
    if (scheduled.acknowledgement() != null) {
      scheduled
          .acknowledgement()
          .complete(new ScheduledOperation.Receipt(answer.id(), acknowledgedSession, nowMicros));
    }
    if (answer.position() == null) {
      resendAfter(POLL_DELAY_MICROS);
      return;
    }
    Verdict verdict =
        new Verdict(
            Status.valueOf(answer.status().name()),
            answer.conflict() == null ? null : answer.conflict().toConflict(airspace));
    finishOperation(
        new HistoryEntry.Submission(
            exchange,
            answer.id(),
            acknowledgedSession,
            Positions.parsePosition("position", answer.position()),
            verdict));
  }

  private static OccupancyEntry convertEntry(OccupancyAnswer.Entry entry, Airspace airspace) {
    long slot = entry.slotStart().getEpochSecond() / airspace.getConfig().slotSeconds();
    return new OccupancyEntry(
        Long.parseUnsignedLong(entry.cell(), 16),
        entry.layer(),
        slot,
        entry.units(),
        entry.capacity());
  }

  private void resendAfter(long delayMicros) {
    if (RunClock.getMicros() - sendMicros
        < context.getConfig().operationTimeout().toMillis() * 1000) {
      worker.scheduleTask(this::sendAttempt, delayMicros);
    } else {
      finishWithoutResponse(Outcome.REFUSED);
    }
  }

  /** {@code refusal} applies only if no attempt may have been saved. */
  private void finishWithoutResponse(Outcome refusal) {
    Outcome outcome =
        acknowledgedSession != 0 ? Outcome.PENDING : mayBeSaved ? Outcome.UNKNOWN : refusal;
    HistoryEntry.Exchange exchange =
        new HistoryEntry.Exchange(outcome, sendMicros, RunClock.getMicros(), requestSession);
    finishOperation(
        scheduled.operation() instanceof Operation.Read read
            ? new HistoryEntry.Read(
                exchange, read.cells(), read.resolveWindow(context.getBaseSeconds()), 0, List.of())
            : new HistoryEntry.Submission(
                exchange, Objects.requireNonNull(id), acknowledgedSession, 0, null));
  }

  private void skipOperation(String reason) {
    failure = reason;
    finishOperation(null);
  }

  private void finishOperation(@Nullable HistoryEntry entry) {
    if (scheduled.acknowledgement() != null) {
      // It has no effect on an acknowledged plan.
      scheduled.acknowledgement().complete(null);
    }
    context.finishOperation(
        new Sample(scheduled.operation(), entry, readyMicros, retryCount, isSteered, failure));
  }
}
