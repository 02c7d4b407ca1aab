package com.nightjar.skyway.simulator;

import com.nightjar.skyway.checker.Violation;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.Submission;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends requests to nodes, and records what the clients sent and received. */
final class History {
  /** One request and its outcome. Both outcomes stay null if no answer came. */
  static final class Exchange<R, T> implements ResponseHandler<T> {
    final R request;
    final long session;
    final long sendMicros;
    private final SimulatedCluster cluster;
    private final Runnable onResponse;
    private boolean isAbandoned;
    long receiveMicros;
    long receiveUnixMicros;
    boolean isAfterMajorityClockError;
    @Nullable T result;
    @Nullable RequestException error;

    private Exchange(
        R request, long session, SimulatedCluster cluster, Consumer<Exchange<R, T>> onResponse) {
      this.request = request;
      this.session = session;
      this.cluster = cluster;
      this.onResponse = () -> onResponse.accept(this);
      sendMicros = cluster.getLoop().getNowMicros();
      isAfterMajorityClockError = cluster.hasMajorityClockError();
    }

    @Override
    public void onResult(T newResult) {
      result = recordResponse() ? newResult : null;
      if (newResult instanceof Acknowledgement acknowledgement
          && cluster.getGenerations().stream()
              .noneMatch(generation ->
                  generation.getDurability().isSyncedByMajority(acknowledgement.id()))) {
        throw new PromiseViolation(
            Violation.LOST_PLAN,
            "%s is acknowledged, but no majority of the regions has synced it",
            acknowledgement.id());
      }
    }

    @Override
    public void onError(RequestException newError) {
      error = recordResponse() ? newError : null;
    }

    boolean isAnswered() {
      return result != null || error != null;
    }

    /** Returns false if the client no longer waits. */
    private boolean recordResponse() {
      if (isAnswered()) {
        throw new IllegalStateException("a request was answered twice: " + request);
      }
      receiveMicros = cluster.getLoop().getNowMicros();
      receiveUnixMicros = cluster.getUnixMicros();
      isAfterMajorityClockError |= cluster.hasMajorityClockError();
      cluster.getLoop().scheduleTask(0, onResponse);
      return !isAbandoned;
    }
  }

  private final SimulatedCluster cluster;
  private final List<Exchange<Submission, Acknowledgement>> submissions = new ArrayList<>();
  private final List<Exchange<? extends Query<?>, ? extends ReadResult<?>>> reads =
      new ArrayList<>();

  private final List<Exchange<? extends Query<?>, ? extends ReadResult<?>>> latestReads =
      new ArrayList<>();

  private final Map<Long, Configuration> configurationByPosition = new TreeMap<>();

  History(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  Exchange<Submission, Acknowledgement> submitPlan(
      SimulatedNode node,
      Plan plan,
      long session,
      long waitMillis,
      Consumer<Exchange<Submission, Acknowledgement>> onResponse) {
    Airspace airspace = cluster.getAirspace().getAirspace();
    PlanValidator.validatePlan(plan, airspace);
    Submission submission =
        Submission.create(
            plan, PlanCodec.encodePlan(plan, airspace), airspace, session, waitMillis, true);
    return sendSubmission(node, submission, onResponse);
  }

  Exchange<Submission, Acknowledgement> sendSubmission(
      SimulatedNode node,
      Submission submission,
      Consumer<Exchange<Submission, Acknowledgement>> onResponse) {
    Exchange<Submission, Acknowledgement> exchange =
        new Exchange<>(submission, submission.session(), cluster, onResponse);
    submissions.add(exchange);
    cluster.addSentPlan(submission.encodedPlan().id());
    sendRequest(node, service -> service.submitPlan(submission, exchange), exchange);
    return exchange;
  }

  <T> Exchange<Query<T>, ReadResult<T>> runQuery(SimulatedNode node, Query<T> query, long session) {
    return runQuery(node, query, ReadBound.ofSession(session));
  }

  <T> Exchange<Query<T>, ReadResult<T>> runQuery(
      SimulatedNode node, Query<T> query, ReadBound bound) {
    Exchange<Query<T>, ReadResult<T>> exchange =
        new Exchange<>(query, bound.position(), cluster, read -> completeRead(node, read, bound));
    if (bound.mode() == ReadBound.Mode.LATEST) {
      latestReads.add(exchange);
    }
    reads.add(exchange);
    sendRequest(node, service -> service.runQuery(query, bound, exchange), exchange);
    return exchange;
  }

  /**
   * An empty {@link Query.StoredPlan} is no answer. As in the API, a {@link Query.PlanById} follows
   * it, which then has to be the latest read in its place.
   */
  private void completeRead(
      SimulatedNode node,
      Exchange<? extends Query<?>, ? extends ReadResult<?>> read,
      ReadBound bound) {
    if (read.request instanceof Query.StoredPlan(PlanId id)
        && read.result != null
        && read.result.value() instanceof PlanState state
        && state.decided() == null) {
      latestReads.remove(read);
      runQuery(node, new Query.PlanById(id), new ReadBound(read.result.through(), bound.mode()));
    }
  }

  /** Returns the configuration that {@code node} knows, or the initial one if it is down. */
  Configuration readConfiguration(SimulatedNode node) {
    ReplicaService service = node.getMachine().getRouter();
    if (service == null) {
      return Configuration.INITIAL;
    }
    long through = service.getConfigurationThrough();
    configurationByPosition.put(through, service.getConfiguration().truncateAt(through));
    return service.getConfiguration();
  }

  Map<Long, Configuration> getConfigurationByPosition() {
    return configurationByPosition;
  }

  /** Ignores later answers to the requests sent so far, which a final listing might not cover. */
  void abandonOpenRequests() {
    submissions.forEach(exchange -> exchange.isAbandoned = true);
    reads.forEach(exchange -> exchange.isAbandoned = true);
  }

  List<Exchange<Submission, Acknowledgement>> getSubmissions() {
    return submissions;
  }

  List<Exchange<? extends Query<?>, ? extends ReadResult<?>>> getReads() {
    return reads;
  }

  List<Exchange<? extends Query<?>, ? extends ReadResult<?>>> getLatestReads() {
    return latestReads;
  }

  private static void sendRequest(
      SimulatedNode node, Consumer<ReplicaService> request, ResponseHandler<?> handler) {
    ReplicaService service = node.getMachine().getRouter();
    if (service == null) {
      handler.onError(new RequestException(ErrorCode.UNAVAILABLE, "connection refused"));
    } else {
      request.accept(service);
    }
  }
}
