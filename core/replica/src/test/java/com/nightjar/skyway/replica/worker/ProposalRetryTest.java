package com.nightjar.skyway.replica.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.engine.Engines;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.ConfigurationEdit;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.OperatorSettings;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ReplacementRights;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.TokenKeySet;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.message.EntryPayload;
import com.nightjar.skyway.replica.message.NodeEnvironment;
import com.nightjar.skyway.replica.message.PartitionRequest;
import com.nightjar.skyway.replica.message.Proposal;
import com.nightjar.skyway.replica.message.SequencerMessage;
import com.nightjar.skyway.replica.message.StreamEvent;
import com.nightjar.skyway.replica.message.WorkerMessage;
import com.nightjar.skyway.replica.status.SequencerReport;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.replica.status.WorkerStatistics;
import com.nightjar.skyway.replication.RecoveryConfig;
import com.nightjar.skyway.replication.RecoveryStatus;
import com.nightjar.skyway.replication.ReplicationStatus;
import com.nightjar.skyway.storage.MemoryPlanStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A plan is submitted to a worker whose sequencer answers nothing. */
final class ProposalRetryTest implements NodeEnvironment, ResponseHandler<Acknowledgement> {
  private static final long START_SECONDS = 1_799_258_400;
  private static final long START_MICROS = START_SECONDS * 1_000_000;
  private static final long CHANGE_POSITION = Positions.createPosition(START_MICROS + 50_000, 0);

  private final Airspace airspace = new Airspace(AirspaceConfig.DEFAULT);
  private final Submission submission = createSubmission("a");
  private final List<WorkerMessage> postedMessages = new ArrayList<>();
  private final List<ErrorCode> errorCodes = new ArrayList<>();
  private final List<PlanId> proposedIds = new ArrayList<>();
  private final List<SequencerMessage.Propose> proposals = new ArrayList<>();
  private boolean isTimeoutExpected;
  private long nowMicros = START_MICROS;
  private final ReplicaConfig config = createConfig();
  private final StatusRegistry registry =
      new StatusRegistry(config, this::getMonotonicMicros, nowMicros);
  private final Worker worker =
      new Worker(
          config,
          0,
          this,
          registry,
          partition -> new MemoryPlanStore(config.shardMap(), partition),
          Engines::createEngine);

  @BeforeEach
  void submitPlan() {
    worker.loadState();
    deliverEvents(
        List.of(new StreamEvent.WatermarkAdvanced(0, Positions.createPosition(nowMicros, 0))),
        nowMicros);
    ReplicationStatus.StreamStatus stream =
        new ReplicationStatus.StreamStatus(
            0, 0, 0, 0, 0, 0, true, ReplicationStatus.OwnerState.VOTING);
    registry.publishReport(
        new SequencerReport(
            new ReplicationStatus(
                true, true, 1, "", List.of(stream), RecoveryStatus.UNKNOWN, nowMicros, 0, 0),
            0,
            Map.of()));
    worker.handleMessage(new WorkerMessage.Report(registry.getReport()));
    worker.flushOutput();
    worker.handleMessage(new WorkerMessage.SubmitPlan(submission, this));
  }

  @Test
  void retriesProposalThatHasNoEntryAfterRetryInterval() {
    assertThat(countRetriesAt(290_000, 0, List.of())).isZero();
    assertThat(countRetriesAt(290_000 + WorkerStatistics.INTERVAL_MICROS, 0, List.of())).isOne();
  }

  @Test
  void doesNotRetryProposalWhoseEntryMayBeInWorkerQueue() {
    assertThat(countRetriesAt(900_000, 850_000, List.of())).isZero();

    EntryPayload payload =
        new EntryPayload(submission.encodedPlan(), submission.zones(), new int[0]);

    StreamEvent entry =
        new StreamEvent.EntrySeen(1, Positions.createPosition(START_MICROS + 100_000, 0), payload);
    assertThat(countRetriesAt(1_000_000, 900_000, List.of(entry))).isZero();
    assertThat(countRetriesAt(2_000_000, 0, List.of())).isZero();
  }

  @Test
  void retriesProposalOnceQueuedEventsAreNewerThanRetryInterval() {
    assertThat(countRetriesAt(1_210_000, 900_000, List.of())).isOne();
  }

  @Test
  void proposesRefusedPlanAgainDuringElectionOrWhileLinksAreLimited() {
    PlanId id = submitAuthorizedPlan("b", Positions.ORIGIN, 0);
    worker.handleMessage(new WorkerMessage.ProposalRefused(0, proposals.getLast().proposal()));
    advanceTime(50_000);
    assertThat(errorCodes).isEmpty();
    assertThat(proposedIds).endsWith(id, id);

    registry.publishLinkBacklog(0, /* areLinksLimited= */ true);
    for (int count = 0; count < 12; count++) {
      worker.handleMessage(new WorkerMessage.ProposalRefused(0, proposals.getLast().proposal()));
      advanceTime(50_000);
    }
    assertThat(errorCodes).isEmpty();

    registry.publishLinkBacklog(0, /* areLinksLimited= */ false);
    worker.handleMessage(new WorkerMessage.ProposalRefused(0, proposals.getLast().proposal()));
    advanceTime(60_000);
    assertThat(errorCodes).containsExactly(ErrorCode.UNAVAILABLE);
  }

  @Test
  void awaitsMajorityAfterOwnStall() {
    isTimeoutExpected = true;
    submitAuthorizedPlan("b", Positions.ORIGIN, 0);
    nowMicros += 600_000;
    worker.handleMessage(
        new WorkerMessage.Report(
            new SequencerReport(
                new ReplicationStatus(
                    true,
                    false,
                    1,
                    "",
                    registry.getReport().replication().streams(),
                    RecoveryStatus.UNKNOWN,
                    nowMicros,
                    0,
                    0),
                0,
                Map.of())));

    advanceTime(0);
    advanceTime(400_000);
    assertThat(errorCodes).isEmpty();
    advanceTime(200_000);
    assertThat(errorCodes).containsExactly(ErrorCode.OUTCOME_UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({"V5, UNAVAILABLE, 12", "V6, OVERLOADED, 80"})
  void proposesLargePlanAgainWhileItIsStaged(
      ClusterVersion version, ErrorCode expectedCode, int expectedRetryCount) {
    registry.publishClusterVersion(version);
    isTimeoutExpected = true;
    List<Reservation> reservations =
        LongStream.range(0, 5_000)
            .map(index -> START_SECONDS + 600 + 120 * index)
            .mapToObj(start ->
                new Reservation(
                    CellSet.of(0x8926cb91287ffffL), 1, Window.ofSeconds(start, start + 60)))
            .toList();
    Plan plan =
        new Plan("operator", "large", 1, Noise.SILENT, false, reservations, List.of(), List.of());
    EncodedPlan encoded = PlanCodec.encodePlan(plan, airspace);
    worker.handleMessage(
        new WorkerMessage.SubmitPlan(
            Submission.create(plan, encoded, airspace, Positions.ORIGIN, 10_000, false),
            ResponseHandlers.createHandler(
                this::onResult, error -> errorCodes.add(error.getCode()))));

    for (int step = 0; step < 90 && errorCodes.isEmpty(); step++) {
      Proposal proposal = proposals.get(proposedIds.lastIndexOf(encoded.id())).proposal();
      worker.handleMessage(new WorkerMessage.ProposalRefused(0, proposal));
      advanceTime(50_000);
    }

    assertThat(errorCodes).containsExactly(expectedCode);
    assertThat(proposedIds).filteredOn(encoded.id()::equals).hasSize(1 + expectedRetryCount);
  }

  /** A check that fails only for a new plan gives the deadline 0, which any attempt exceeds. */
  @Test
  void refusesExpiredPlanAsInvalidOnlyWithoutUndecidedAttempt() {
    Submission repeated = createSubmission("b");
    EntryPayload payload = new EntryPayload(repeated.encodedPlan(), repeated.zones(), new int[0]);
    long position = Positions.createPosition(START_MICROS + 100_000, 0);
    deliverEvents(List.of(new StreamEvent.EntrySeen(1, position, payload)), nowMicros);
    assertThat(submitExpiredPlan(repeated)).isEqualTo(ErrorCode.UNAVAILABLE);

    deliverEvents(List.of(new StreamEvent.EntryDiscarded(1)), nowMicros);
    assertThat(submitExpiredPlan(repeated)).isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void refusesPlanThatWasAuthorizedBeforeSuspension() {
    deliverSuspension("operator");
    commitSuspension();

    assertThat(proposedIds).doesNotContain(submitAuthorizedPlan("b", Positions.ORIGIN, 0));
    assertThat(errorCodes).containsExactly(ErrorCode.UNAVAILABLE);
    assertThat(proposedIds).contains(submitAuthorizedPlan("c", Positions.ORIGIN, 1));
  }

  @Test
  void refusesPlanWhoseSessionCoversUnseenSuspension() {
    PlanId id = submitAuthorizedPlan("b", CHANGE_POSITION, 0);
    deliverSuspension("operator");
    commitSuspension();

    assertThat(proposedIds).doesNotContain(id);
    assertThat(errorCodes).containsExactly(ErrorCode.UNAVAILABLE);
  }

  @Test
  void proposesPlanAfterSuspensionOfAnotherOperator() {
    PlanId id = submitAuthorizedPlan("b", CHANGE_POSITION, 0);
    deliverSuspension("other");
    commitSuspension();

    assertThat(proposedIds).contains(id);
    assertThat(errorCodes).isEmpty();
  }

  @Test
  void waitsOnlyBrieflyForUndecidedAdditionOfKeys() {
    deliverChangeOfKeys("{\"keys\":[{\"kid\":\"a\"},{\"kid\":\"b\"},{\"kid\":\"c\"}]}");
    PlanId id = submitAuthorizedPlan("b", Positions.ORIGIN, 1);
    advanceTime(1_000_000);
    assertThat(proposedIds).doesNotContain(id);

    advanceTime(1_200_000);
    assertThat(proposedIds).contains(id);
  }

  @Test
  void waitsForUndecidedRevocationOfKeysAsLongAsSlowDisksCanTake() {
    deliverChangeOfKeys("{\"keys\":[{\"kid\":\"b\"},{\"kid\":\"c\"}]}");
    isTimeoutExpected = true;
    advanceTime(20_000_000);
    PlanId id = submitAuthorizedPlan("b", Positions.ORIGIN, 1);
    advanceTime(1_000_000);
    assertThat(proposedIds).doesNotContain(id);

    advanceTime(1_200_000);
    assertThat(proposedIds).contains(id);
  }

  /** Commits the keys a and b as version 1, and leaves {@code jwks} undecided. */
  private void deliverChangeOfKeys(String jwks) {
    deliverChange(new TokenKeySet("{\"keys\":[{\"kid\":\"a\"},{\"kid\":\"b\"}]}"));
    commitSuspension();
    deliverChange(
        new ConfigurationChange(1, new TokenKeySet(jwks)),
        2,
        Positions.createPosition(nowMicros + 1000, 0));
  }

  @Test
  void refusesExpiredRequestWithoutProposal() {
    PlanId id = submitWithDeadline("b", -1);

    assertThat(proposedIds).doesNotContain(id);
    assertThat(errorCodes).containsExactly(ErrorCode.UNAVAILABLE);
  }

  @Test
  void endsLostRequestAtItsDeadlineWithUnknownOutcome() {
    PlanId id = submitWithDeadline("b", 100_000);
    for (int index = 0; index < 12; index++) {
      advanceTime(500_000);
    }

    assertThat(proposedIds).containsOnlyOnce(id);
    assertThat(errorCodes).containsExactly(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void endsLostRequestOnceItsFilingDeadlineHasPassed() {
    Submission withdrawal = createSubmission("b");
    PartitionRequest.Submit submit =
        new PartitionRequest.Submit(
            withdrawal.encodedPlan(),
            withdrawal.zones(),
            Positions.ORIGIN,
            Long.MAX_VALUE,
            nowMicros + 700_000,
            10_000,
            Submission.ANY_VERSION);
    worker.handleMessage(new WorkerMessage.Call<>(0, submit, 0, this));
    advanceTime(500_000);
    assertThat(postedMessages).noneMatch(WorkerMessage.CallFailed.class::isInstance);

    advanceTime(500_000);

    assertThat(postedMessages)
        .filteredOn(WorkerMessage.CallFailed.class::isInstance)
        .extracting(message -> ((WorkerMessage.CallFailed) message).error().getCode())
        .containsExactly(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void retriesLostProposalWithDeadlineOfResend() {
    PlanId id = submitWithDeadline("b", 100_000);
    submitWithDeadline("b", 30_000_000);
    advanceTime(500_000);

    assertThat(proposedIds.getLast()).isEqualTo(id);
    assertThat(Positions.getMicros(proposals.getLast().proposal().until()))
        .isEqualTo(START_MICROS + 30_000_000);
  }

  @Test
  void proposesResendAfterRefusalOfExpiredCopy() {
    submitWithDeadline("b", 10_000);
    submitWithDeadline("b", 30_000_000);
    worker.handleMessage(new WorkerMessage.ProposalRefused(0, proposals.getLast().proposal()));
    advanceTime(50_000);

    assertThat(errorCodes).isEmpty();
    assertThat(Positions.getMicros(proposals.getLast().proposal().until()))
        .isEqualTo(START_MICROS + 30_000_000);
  }

  private PlanId submitWithDeadline(String reference, long timeoutMicros) {
    EncodedPlan plan = createSubmission(reference).encodedPlan();
    worker.handleMessage(
        new WorkerMessage.SubmitPlan(
            Submission.create(
                plan.decodePlan(),
                plan,
                airspace,
                Positions.ORIGIN,
                600_000,
                ReplacementRights.ALL,
                Positions.createPosition(nowMicros + timeoutMicros, 0),
                Submission.ANY_VERSION),
            ResponseHandlers.createHandler(
                this::onResult, error -> errorCodes.add(error.getCode()))));
    return plan.id();
  }

  private void deliverSuspension(String operator) {
    deliverChange(OperatorSettings.createDefault(operator).withAccess(true, null));
  }

  private void deliverChange(ConfigurationEdit edit) {
    deliverChange(new ConfigurationChange(0, edit), 1, CHANGE_POSITION);
  }

  private void deliverChange(ConfigurationChange content, int entryId, long position) {
    Plan plan = content.toPlan("admin", "change");
    Submission change =
        Submission.create(
            plan, PlanCodec.encodePlan(plan, airspace), airspace, Positions.ORIGIN, 0, true);
    EntryPayload payload = new EntryPayload(change.encodedPlan(), change.zones(), new int[0]);
    deliverEvents(List.of(new StreamEvent.EntrySeen(entryId, position, payload)), nowMicros);
  }

  private void commitSuspension() {
    deliverEvents(List.of(new StreamEvent.EntryCommitted(1)), nowMicros);
    advanceTime(100_000);
  }

  private void advanceTime(long micros) {
    nowMicros += micros;
    deliverEvents(
        List.of(new StreamEvent.WatermarkAdvanced(0, Positions.createPosition(nowMicros, 0))),
        nowMicros);
    worker.decidePlans();
    worker.flushOutput();
  }

  private PlanId submitAuthorizedPlan(String reference, long session, long version) {
    EncodedPlan plan = createSubmission(reference).encodedPlan();
    worker.handleMessage(
        new WorkerMessage.SubmitPlan(
            Submission.create(plan.decodePlan(), plan, airspace, session, 10_000, false)
                .withAuthorizedVersion(version),
            ResponseHandlers.createHandler(
                this::onResult, error -> errorCodes.add(error.getCode()))));
    return plan.id();
  }

  private ErrorCode submitExpiredPlan(Submission expired) {
    worker.decidePlans();
    PartitionRequest.Submit submit =
        new PartitionRequest.Submit(
            expired.encodedPlan(),
            expired.zones(),
            Positions.ORIGIN,
            Long.MAX_VALUE,
            0,
            0,
            Submission.ANY_VERSION);
    worker.handleMessage(new WorkerMessage.Call<>(0, submit, 0, this));
    return ((WorkerMessage.CallFailed) postedMessages.getLast()).error().getCode();
  }

  /** Delivers {@code events}, which were queued for {@code queueDelayMicros}, and runs timers. */
  private long countRetriesAt(long elapsedMicros, long queueDelayMicros, List<StreamEvent> events) {
    nowMicros = START_MICROS + elapsedMicros;
    deliverEvents(events, nowMicros - queueDelayMicros);
    worker.decidePlans();
    worker.flushOutput();
    assertThat(registry.createNodeStatus().waitingRequestCount()).isOne();
    return registry.createNodeStatus().counters().getOrDefault("retried_proposals", -1L);
  }

  private Submission createSubmission(String reference) {
    Window window = Window.ofSeconds(START_SECONDS + 600, START_SECONDS + 660);
    Reservation reservation = new Reservation(CellSet.of(0x8926cb91287ffffL), 1, window);
    Plan plan =
        new Plan(
            "operator",
            reference,
            1,
            Noise.SILENT,
            false,
            List.of(reservation),
            List.of(),
            List.of());
    return Submission.create(
        plan, PlanCodec.encodePlan(plan, airspace), airspace, Positions.ORIGIN, 10_000, false);
  }

  private void deliverEvents(List<StreamEvent> events, long postedMicros) {
    worker.handleMessage(new WorkerMessage.StreamEvents(0, events, postedMicros));
  }

  private ReplicaConfig createConfig() {
    ShardMap shardMap = ShardMap.createHashed(1, airspace);
    Topology topology =
        new Topology(
            List.of(new Topology.Region("east", 0, 0)),
            List.of(new Topology.Node("east-0", "east", 0, "localhost", 7000, 8000, 9000)));
    return new ReplicaConfig(
        topology, airspace, shardMap, 0, 1, 2000, 1, RecoveryConfig.DEFAULT, 1 << 30);
  }

  @Override
  public void onResult(Acknowledgement result) {
    throw new AssertionError("unexpected answer " + result);
  }

  @Override
  public void onError(RequestException error) {
    if (!isTimeoutExpected || error.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
      throw error;
    }
  }

  @Override
  public void sendMessage(int nodeIndex, MessageCategory category, ByteBuffer message) {}

  @Override
  public void postToSequencer(SequencerMessage message) {
    if (message instanceof SequencerMessage.Propose propose) {
      proposals.add(propose);
      proposedIds.add(propose.proposal().payload().plan().id());
    }
  }

  @Override
  public void postToWorker(int index, WorkerMessage message) {
    postedMessages.add(message);
  }

  @Override
  public long getWallClockMicros() {
    return nowMicros;
  }

  @Override
  public long getMonotonicMicros() {
    return nowMicros;
  }
}
