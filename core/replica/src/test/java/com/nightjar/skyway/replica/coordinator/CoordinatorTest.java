package com.nightjar.skyway.replica.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.engine.Engines;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Contingencies;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.FilingDeadline;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.AreaLoad;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.message.NodeEnvironment;
import com.nightjar.skyway.replica.message.PartitionRequest;
import com.nightjar.skyway.replica.message.SequencerMessage;
import com.nightjar.skyway.replica.message.WorkerMessage;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.peer.ShardDirectory;
import com.nightjar.skyway.replica.status.Counters;
import com.nightjar.skyway.replica.status.PartitionProgress;
import com.nightjar.skyway.replica.status.SequencerReport;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.replica.worker.Worker;
import com.nightjar.skyway.replication.RecoveryConfig;
import com.nightjar.skyway.replication.RecoveryStatus;
import com.nightjar.skyway.replication.ReplicationStatus;
import com.nightjar.skyway.storage.MemoryPlanStore;
import com.nightjar.skyway.storage.PlanStore;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No request may recurse, throw, allocate or run without bound on a worker's thread. */
final class CoordinatorTest implements NodeEnvironment, PartitionService {
  private static final long START_SECONDS = 1_799_258_400;
  private static final long START_MICROS = START_SECONDS * 1_000_000;
  private static final long START_POSITION = Positions.createPosition(START_MICROS, 0);
  private static final long CELL = 0x8926cb91287ffffL;
  private static final Window WINDOW = Window.ofSeconds(START_SECONDS, START_SECONDS + 60);

  private final Airspace airspace = new Airspace(AirspaceConfig.DEFAULT);
  private final ReplicaConfig config = createConfig();
  private final List<Object> results = new ArrayList<>();
  private final List<RequestException> errors = new ArrayList<>();
  private final List<RuntimeException> defects = new ArrayList<>();
  private final List<String> submittedOperators = new ArrayList<>();
  private long nowMicros = START_MICROS;
  private long expiryMicros = -1;
  private final List<Runnable> laterAnswers = new ArrayList<>();
  private boolean answersLater;
  private int readCount;
  private int failedPartition = -1;
  private Acknowledgement acknowledgement;
  private final StatusRegistry registry =
      new StatusRegistry(config, this::getMonotonicMicros, START_MICROS);
  private final Outbox outbox = new Outbox(config, this, registry);
  private final Coordinator coordinator =
      new Coordinator(
          config,
          0,
          this,
          registry,
          new ShardDirectory(config, 0, registry, outbox),
          outbox,
          this,
          new Counters());
  private final Coordinator readCoordinator =
      new Coordinator(
          config,
          1,
          this,
          registry,
          new ShardDirectory(config, 1, registry, outbox),
          outbox,
          this,
          new Counters());

  /** Answers at once, as a partition on the coordinator's thread does. */
  private Function<PartitionRequest.Read<?>, ReadResult<?>> answerRead =
      read -> {
        throw new AssertionError("unexpected " + read);
      };

  @BeforeEach
  void publishHealthyStatus() {
    registry.publishReport(
        new SequencerReport(
            new ReplicationStatus(
                true, true, 1, "", List.of(), RecoveryStatus.UNKNOWN, START_MICROS, 0, 0),
            0,
            Map.of()));
    for (int partition : registry.getLayout().listPartitions()) {
      registry.publishProgress(
          partition,
          new PartitionProgress(
              nowMicros,
              nowMicros,
              START_POSITION,
              START_POSITION,
              START_POSITION,
              0,
              0,
              "",
              false,
              true,
              true,
              false,
              false));
    }
  }

  @Test
  void pollsTargetBehindDeferredAttemptByTimerUntilTimeout() {
    answerRead =
        read ->
            new ReadResult<>(read.bound().position(), new PlanState(null, Long.MAX_VALUE, null));

    submitPlan(createCancellation("acme", List.of(createFlight("acme", "a", CellSet.of(CELL)))), 0);
    runSteps(6000, 1000);

    assertThat(errors).singleElement().asString().contains("has no verdict yet");
    assertThat(readCount).isBetween(500, 1002);
  }

  @Test
  void readsEachMemberOfRepeatedLargeCoreOnce() {
    List<PlanId> core = prepareExclusion(2000, 0);

    submitPlan(createFlight("acme", "late", CellSet.of(CELL)).plan().decodePlan(), 0);
    runSteps(100, 1000);
    submitPlan(createFlight("bolt", "late", CellSet.of(CELL)).plan().decodePlan(), 0);

    assertThat(readCount).isEqualTo(2000);
    assertThat(results)
        .map(result -> ((Acknowledgement) result).otherOperatorFlights())
        .containsExactly(core.subList(1000, 2000), core.subList(0, 1000));
  }

  @Test
  void sharesReadsOfLargeCoreAmongConcurrentExclusions() {
    List<PlanId> core = prepareExclusion(2000, 0);
    answersLater = true;

    for (int index = 0; index < 50; index++) {
      submitPlan(createFlight("acme", "late-" + index, CellSet.of(CELL)).plan().decodePlan(), 0);
    }
    for (int step = 0; step < 200; step++) {
      while (!laterAnswers.isEmpty()) {
        laterAnswers.removeFirst().run();
      }
      runSteps(1, 1000);
    }

    assertThat(readCount).isEqualTo(2000);
    assertThat(results)
        .hasSize(50)
        .map(result -> ((Acknowledgement) result).otherOperatorFlights())
        .containsOnly(core.subList(1000, 2000));
  }

  @Test
  void acknowledgesExclusionWhoseCoreIsNotReadInTime() {
    prepareExclusion(2000, 10_000);

    submitPlan(createFlight("acme", "late", CellSet.of(CELL)).plan().decodePlan(), 0);
    runSteps(100, 1000);

    assertThat(readCount).isLessThan(200);
    assertThat(results).singleElement().extracting("verdict").isNull();
  }

  /** Returns a core whose first half is acme's, and whose second is bolt's. */
  private List<PlanId> prepareExclusion(int coreSize, long readMicros) {
    Map<PlanId, DecidedPlan> memberById = new LinkedHashMap<>();
    for (int index = 0; index < coreSize; index++) {
      DecidedPlan member =
          createFlight(index < coreSize / 2 ? "acme" : "bolt", "f" + index, CellSet.of(CELL));
      memberById.put(member.getId(), member);
    }
    List<PlanId> core = List.copyOf(memberById.keySet());
    Verdict verdict = Verdict.createExcluded(Conflict.createCorridor(0, 0, core));
    acknowledgement = new Acknowledgement(core.getFirst(), START_POSITION, START_POSITION, verdict);
    answerRead =
        read -> {
          nowMicros += readMicros;
          DecidedPlan member = memberById.get(((Query.PlanById) read.query()).id());
          return new ReadResult<>(START_POSITION, new PlanState(member, null));
        };
    return core;
  }

  @Test
  void submitsCancellationOncePendingTargetIsDecided() {
    DecidedPlan flight = createFlight("acme", "a", CellSet.of(CELL));
    answerRead =
        read ->
            new ReadResult<>(
                read.bound().position(),
                nowMicros < START_MICROS + 100_000
                    ? new PlanState(null, Long.MAX_VALUE, null)
                    : new PlanState(flight, null));

    submitPlan(createCancellation("acme", List.of(flight)), 0);
    runSteps(110, 1000);

    assertThat(submittedOperators).containsExactly("acme");
  }

  @Test
  void sumsOccupancyOverManyStoredPages() {
    int pageCount = 20_000;
    PlanRecord flight = new PlanRecord(createFlight("acme", "a", CellSet.of(CELL)), null);
    registry.publishConfiguration(Configuration.INITIAL, pageCount);
    answerRead =
        read -> {
          if (read.query() instanceof Query.Listing listing) {
            return new ReadResult<>(pageCount, new PlanPage(List.of(flight), listing.after() + 1));
          }
          throw new RequestException(ErrorCode.UNAVAILABLE, "the engine has dropped the position");
        };

    runQuery(readCoordinator, new Query.Occupancy(CellSet.of(CELL), WINDOW));
    runSteps(100, 0);

    assertThat(results)
        .singleElement()
        .isInstanceOfSatisfying(
            AreaLoad.class,
            load ->
                assertThat(load.entries())
                    .extracting(OccupancyEntry::units)
                    .containsExactly((long) pageCount));
  }

  @Test
  void refusesDryRunWithCorridorOfSuccessorBeforeEngineGetsIt() {
    Plan plan =
        new Plan(
            "acme",
            "a",
            1,
            60,
            false,
            List.of(new Reservation(CellSet.of(CELL), 1, WINDOW)),
            List.of(new Constraint.CorridorConstraint(WINDOW, true, List.of("north"), 1)),
            List.of());

    runQuery(coordinator, new Query.DryRun(PlanCodec.encodePlan(plan, airspace)));

    assertThat(errors).extracting(RequestException::getCode).containsExactly(ErrorCode.UNAVAILABLE);
    assertThat(defects).isEmpty();
  }

  @Test
  void listsPlansOnCorridorOfSuccessor() {
    answerRead =
        read ->
            new ReadResult<Object>(
                1,
                read.query() instanceof Query.Listing ? new PlanPage(List.of(), 1) : (Object) 1L);

    runQuery(
        readCoordinator,
        new Query.Listing(
            new PlanFilter.OnCorridors(List.of("north"), WINDOW), 0, Long.MAX_VALUE, 10));

    assertThat(results).containsExactly(new PlanPage(List.of(), 1));
  }

  @Test
  void failsOnlyRequestWhoseMergeHasDefect() {
    answerRead = _ -> new ReadResult<>(1, 1L);

    runQuery(readCoordinator, new Query.State());

    assertThat(errors).extracting(RequestException::getCode).containsExactly(ErrorCode.UNAVAILABLE);
    assertThat(defects).singleElement().isInstanceOf(ClassCastException.class);
  }

  @Test
  void refusesLargeTargetsOfOperatorWhoseWaitingPlansHoldTooMany() {
    List<DecidedPlan> own = createFlights("acme", 256, listCellsOfSeparateZones());
    List<DecidedPlan> conflictingPlan = createFlights("rival", 16, listCellsOfSeparateZones());
    answerLookups(Stream.concat(own.stream(), conflictingPlan.stream()).toList());

    for (int count = 0; count < 20; count++) {
      submitPlan(createCancellation("acme", own), 0);
    }
    submitPlan(createCancellation("rival", conflictingPlan), 0);
    runSteps(100, 0);

    assertThat(errors)
        .hasSizeGreaterThan(10)
        .allMatch(error -> error.getCode() == ErrorCode.OVERLOADED);
    assertThat(submittedOperators).contains("acme", "rival").hasSize(21 - errors.size());
  }

  @Test
  void reportsReplacementBelowSessionOfResentPlan() {
    DecidedPlan flight = createFlight("acme", "a", CellSet.of(CELL));
    PlanId cancellation = decidePlan(createCancellation("acme", List.of(flight)), 7).getId();
    acknowledgement = Acknowledgement.of(flight, null);
    answerRead =
        read ->
            new ReadResult<>(
                read.bound().position(),
                new PlanState(flight, read.bound().position() < 7 ? null : cancellation));

    submitPlan(flight.plan().decodePlan(), 7);

    assertThat(results).containsExactly(Acknowledgement.of(flight, cancellation));
  }

  @Test
  void acceptsContingencyWhileHomePartitionOfCrossingFlightIsDown() {
    CellSet cells = listCellsOfSeparateZones();
    DecidedPlan flight = createFlight("acme", "a", cells);
    failedPartition = config.shardMap().getHomePartition(flight.getId());
    long cell =
        cells.stream()
            .filter(other ->
                config.shardMap().getPartition(Zones.getCellZone(other)) != failedPartition)
            .findFirst()
            .orElseThrow();
    answerRead = read -> new ReadResult<>(read.bound().position(), new PlanState(flight, null));

    submitPlan(
        Contingencies.createDeclaration(
            "acme", "b", flight.getId(), new Constraint.Freeze(WINDOW, CellSet.of(cell))),
        7);
    runSteps(1, 0);

    assertThat(errors).isEmpty();
    assertThat(expiryMicros).isGreaterThan(START_MICROS);
  }

  @Test
  void readsFlightOfContingencyAtSession() {
    DecidedPlan flight = createFlight("acme", "a", CellSet.of(CELL));
    DecidedPlan cancellation = decidePlan(createCancellation("acme", List.of(flight)), 7);
    answerRead =
        read ->
            new ReadResult<>(
                read.bound().position(),
                read.query().equals(new Query.PlanById(flight.getId()))
                    ? new PlanState(
                        flight, read.bound().position() < 7 ? null : cancellation.getId())
                    : new PlanState(cancellation, null));

    submitPlan(
        Contingencies.createDeclaration(
            "acme", "b", flight.getId(), new Constraint.Freeze(WINDOW, CellSet.of(CELL))),
        7);
    runSteps(1, 0);

    assertThat(expiryMicros).isEqualTo(FilingDeadline.REFUSAL_MICROS);
  }

  @Test
  void answersLookupBeforeQueuedScans() {
    DecidedPlan flight = createFlight("acme", "a", CellSet.of(CELL));
    PlanStore store = new MemoryPlanStore(config.shardMap(), 0);
    store.appendPlan(flight);
    store.advanceThrough(START_POSITION);
    PlanStore slowStore =
        (PlanStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {PlanStore.class},
                (_, method, arguments) -> {
                  nowMicros += 1_000;
                  return method.invoke(store, arguments);
                });
    Worker reader = new Worker(config, 1, this, registry, _ -> slowStore, Engines::createEngine);
    PlanFilter area = new PlanFilter.InArea(CellSet.of(CELL), WINDOW);
    PlanFilter label = new PlanFilter.ByLabel("acme", "b", flight.getId().getHomeZone());

    for (PlanFilter filter : List.of(area, area, area, label)) {
      reader.handleMessage(createRequest(new Query.Listing(filter, 0, Long.MAX_VALUE, 10)));
    }
    while (reader.hasDeferredWork()) {
      reader.flushOutput();
    }

    assertThat(results).map(page -> ((PlanPage) page).records().size()).containsExactly(0, 1, 1, 1);
  }

  @Test
  void listsAreaOfManyZonesAndDaysWithBoundedTerms() {
    CellSet cells = listCellsOfSeparateZones();
    DecidedPlan flight = createFlight("acme", "a", CellSet.of(cells.getCell(0)));
    PlanStore store = new MemoryPlanStore(config.shardMap(), 0);
    store.appendPlan(flight);
    store.advanceThrough(START_POSITION);
    PlanStore checkedStore =
        (PlanStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {PlanStore.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("scanCandidates")) {
                    assertThat(((List<?>) arguments[0]).size()).isLessThan(10_000);
                  }
                  return method.invoke(store, arguments);
                });
    Worker reader = new Worker(config, 1, this, registry, _ -> checkedStore, Engines::createEngine);

    for (PlanFilter area :
        List.of(
            new PlanFilter.InArea(
                cells, Window.ofSeconds(START_SECONDS, START_SECONDS + 29 * 86_400)),
            new PlanFilter.InArea(
                CellSet.of(cells.getCell(0)), Window.createOpenEnded(WINDOW.startNanos())))) {
      reader.handleMessage(createRequest(new Query.Listing(area, 0, Long.MAX_VALUE, 10)));
      reader.flushOutput();
    }

    assertThat(results)
        .hasSize(2)
        .containsOnly(new PlanPage(List.of(new PlanRecord(flight, null)), START_POSITION));
  }

  @Override
  @SuppressWarnings("unchecked") // Each test answers with the type of its query.
  public <T> void callPartition(
      int partition, PartitionRequest<T> request, ResponseHandler<T> handler) {
    if (request instanceof PartitionRequest.Submit submit) {
      submittedOperators.add(PlanCodec.decodeOperator(submit.plan().content()));
      expiryMicros = submit.expiryMicros();
      if (acknowledgement != null) {
        handler.onResult((T) acknowledgement);
      }
      return;
    }
    readCount++;
    if (partition == failedPartition) {
      handler.onError(new RequestException(ErrorCode.UNAVAILABLE, "no majority"));
      return;
    }
    T result;
    try {
      result = (T) answerRead.apply((PartitionRequest.Read<?>) request);
    } catch (RequestException error) {
      handler.onError(error);
      return;
    }
    if (answersLater) {
      laterAnswers.add(() -> handler.onResult(result));
    } else {
      handler.onResult(result);
    }
  }

  @Override
  public long getWallClockMicros() {
    return nowMicros;
  }

  @Override
  public long getMonotonicMicros() {
    return nowMicros;
  }

  @Override
  public void sendMessage(int nodeIndex, MessageCategory category, ByteBuffer message) {}

  @Override
  public void postToSequencer(SequencerMessage message) {}

  @Override
  public void postToWorker(int worker, WorkerMessage message) {
    serveCall((WorkerMessage.Call<?>) message);
  }

  private <T> void serveCall(WorkerMessage.Call<T> call) {
    callPartition(call.partition(), call.request(), call.handler());
  }

  @Override
  public void reportDefect(RuntimeException defect) {
    defects.add(defect);
  }

  private void answerLookups(List<DecidedPlan> plans) {
    Map<Query<?>, DecidedPlan> planByQuery = new HashMap<>();
    plans.forEach(plan -> planByQuery.put(new Query.PlanById(plan.getId()), plan));
    answerRead = read -> new ReadResult<>(1, new PlanState(planByQuery.get(read.query()), null));
  }

  private void runSteps(int stepCount, long stepMicros) {
    for (int step = 0; step < stepCount; step++) {
      nowMicros += stepMicros;
      publishHealthyStatus();
      coordinator.runTimers(nowMicros);
      readCoordinator.runTimers(nowMicros);
    }
  }

  private void submitPlan(Plan plan, long session) {
    coordinator.submitPlan(
        new WorkerMessage.SubmitPlan(
            Submission.create(
                plan, PlanCodec.encodePlan(plan, airspace), airspace, session, 0, false),
            ResponseHandlers.createHandler(results::add, errors::add)));
  }

  private <T> void runQuery(Coordinator receiver, Query<T> query) {
    receiver.runQuery(createRequest(query));
  }

  private <T> WorkerMessage.RunQuery<T> createRequest(Query<T> query) {
    return new WorkerMessage.RunQuery<>(
        query,
        ReadBound.NONE,
        ResponseHandlers.createHandler(result -> results.add(result.value()), errors::add));
  }

  private static CellSet listCellsOfSeparateZones() {
    return CellSet.of(
        LongStream.range(0, 10_000)
            .map(index ->
                Cells.createCell(19L << 27 | Long.parseLong(Long.toString(index, 7), 8) << 9, 9))
            .toArray());
  }

  private static Plan createCancellation(String operator, List<DecidedPlan> targets) {
    return new Plan(
        operator,
        "cancellation",
        1,
        60,
        false,
        List.of(),
        List.of(),
        targets.stream().map(DecidedPlan::getId).toList());
  }

  private List<DecidedPlan> createFlights(String operator, int flightCount, CellSet cells) {
    return IntStream.range(0, flightCount)
        .mapToObj(index -> createFlight(operator, "flight-" + index, cells))
        .toList();
  }

  private DecidedPlan createFlight(String operator, String reference, CellSet cells) {
    return decidePlan(
        new Plan(
            operator,
            reference,
            1,
            60,
            false,
            List.of(new Reservation(cells, 1, WINDOW)),
            List.of(),
            List.of()),
        1);
  }

  private DecidedPlan decidePlan(Plan plan, long position) {
    return new DecidedPlan(
        PlanCodec.encodePlan(plan, airspace), position, Verdict.ADMITTED, Evidence.EMPTY);
  }

  /** One worker has both partitions, and the other reads. */
  private ReplicaConfig createConfig() {
    Topology topology =
        new Topology(
            List.of(new Topology.Region("east", 0, 0)),
            List.of(new Topology.Node("east-0", "east", 0, "localhost", 7000, 8000, 9000)));
    return new ReplicaConfig(
        topology,
        airspace,
        ShardMap.createHashed(2, airspace).groupPartitions(2),
        0,
        1,
        2000,
        1,
        RecoveryConfig.DEFAULT,
        1 << 30);
  }
}
