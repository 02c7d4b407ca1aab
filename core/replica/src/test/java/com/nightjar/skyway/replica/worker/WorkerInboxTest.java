package com.nightjar.skyway.replica.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.message.AttemptKey;
import com.nightjar.skyway.replica.message.EntryPayload;
import com.nightjar.skyway.replica.message.PartitionRequest;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.message.StreamEvent;
import com.nightjar.skyway.replica.message.Vote;
import com.nightjar.skyway.replica.message.WorkerMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class WorkerInboxTest {
  private static final PlanId PLAN_ID = new PlanId(1, 2, 3);
  private static final Airspace AIRSPACE =
      new Airspace(new AirspaceConfig(9, 4, 30, 60, 4, 24, List.of(), List.of()));

  private long nowMicros;
  private final List<WorkerInbox> inboxes =
      WorkerInbox.createInboxes(0, 2, () -> nowMicros, ArrayDeque::new);
  private final WorkerInbox inbox = inboxes.getFirst();

  @ParameterizedTest
  @CsvSource({"1, true, false, 0", "2, true, false, 1", "1, true, true, 1", "1, false, false, 1"})
  void delaysBacklogOnlyForVerdictOnDeliveredEntry(
      long votePosition, boolean hasVerdict, boolean isRequest, long expectedBatchCount) {
    postEntry(inbox, 1);
    assertThat(deliverEventBatches(inbox)).isOne();
    postEntry(inbox, 2);
    nowMicros += WorkerInbox.MIN_BACKLOG_MICROS + 1;
    AttemptKey key = new AttemptKey(votePosition, PLAN_ID);
    Verdict verdict = hasVerdict ? Verdict.ADMITTED : null;
    Vote vote = new Vote(1, key, 0, true, false, false, verdict, Evidence.EMPTY, isRequest);
    inbox.postMessage(
        new WorkerMessage.PeerBatch(0, true, List.of(new PeerMessage.ForPartition(0, vote))));

    assertThat(deliverEventBatches(inbox)).isEqualTo(expectedBatchCount);
    assertThat(deliverEventBatches(inbox)).isEqualTo(1 - expectedBatchCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delaysEventsAboveMaxSkewUntilOtherWorkerAdvances(boolean isFull) {
    WorkerInbox otherInbox = inboxes.getLast();
    for (int position = 0; position <= WorkerInbox.MAX_EVENT_BATCHES_PER_STEP; position++) {
      postEntry(otherInbox, position);
    }
    assertThat(deliverEventBatches(otherInbox)).isEqualTo(WorkerInbox.MAX_EVENT_BATCHES_PER_STEP);
    nowMicros += WorkerInbox.MAX_SKEW_MICROS;
    postEntry(inbox, 100);
    nowMicros++;
    postEntry(inbox, 101);
    inbox.setBacklogFull(isFull);
    nowMicros += isFull ? 0 : WorkerInbox.MAX_SERVING_LAG_MICROS + 1;

    assertThat(deliverEventBatches(inbox)).isOne();
    assertThat(inbox.hasDeliverableMessage()).isFalse();
    assertThat(deliverEventBatches(otherInbox)).isOne();
    assertThat(inbox.hasDeliverableMessage()).isTrue();
    assertThat(deliverEventBatches(inbox)).isOne();
  }

  @Test
  void deliversPushedVoteInStepOfItsEntryWheneverItArrives() {
    int stepCount = WorkerInbox.MAX_EVENT_BATCHES_PER_STEP;
    for (int position = 1; position <= 3 * stepCount; position++) {
      postEntry(inbox, position);
    }
    AttemptKey key = new AttemptKey(stepCount + 1, PLAN_ID);
    Vote vote = new Vote(1, key, 0, true, false, false, Verdict.ADMITTED, Evidence.EMPTY, false);
    inbox.postMessage(
        new WorkerMessage.PeerBatch(1, true, List.of(new PeerMessage.ForPartition(0, vote))));

    for (int expectedVoteCount : new int[] {0, 1, 0}) {
      List<WorkerMessage> messages = new ArrayList<>();
      inbox.deliverMessages(messages::add);
      assertThat(messages).hasSize(stepCount + expectedVoteCount);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversEmergencyBeforeBacklogOfOrdinaryPlans(boolean isFromPeer) {
    for (int index = 0; index < 10_000; index++) {
      inbox.postMessage(createSubmission(/* isEmergency= */ false, isFromPeer));
    }
    WorkerMessage emergency = createSubmission(/* isEmergency= */ true, isFromPeer);
    inbox.postMessage(emergency);

    List<WorkerMessage> messages = new ArrayList<>();
    while (inbox.hasDeliverableMessage()) {
      inbox.deliverMessages(messages::add);
    }

    assertThat(messages).hasSize(10_001);
    assertThat(messages.indexOf(emergency))
        .isBetween(0, 2 * WorkerInbox.MAX_UNSORTED_MESSAGE_COUNT);
  }

  private static WorkerMessage createSubmission(boolean isEmergency, boolean isFromPeer) {
    Reservation reservation =
        new Reservation(
            CellSet.of(Cells.H3.latLngToCell(32, -96, 9)), 1, Window.ofSeconds(60, 120));
    Plan plan =
        new Plan("acme", "a", 1, 60, isEmergency, List.of(reservation), List.of(), List.of());
    Submission submission =
        Submission.create(plan, PlanCodec.encodePlan(plan, AIRSPACE), AIRSPACE, 0, 0, true);
    return isFromPeer
        ? new WorkerMessage.PeerBatch(
            1,
            true,
            List.of(new PeerMessage.Request(0, 0, 0, PartitionRequest.Handoff.of(submission))))
        : new WorkerMessage.SubmitPlan(
            submission, ResponseHandlers.createHandler(_ -> {}, _ -> {}));
  }

  private void postEntry(WorkerInbox receiver, long position) {
    EntryPayload payload =
        new EntryPayload(new EncodedPlan(PLAN_ID, new byte[0]), new int[0], new int[0]);
    receiver.postMessage(
        new WorkerMessage.StreamEvents(
            0, List.of(new StreamEvent.EntrySeen(position, position, payload)), nowMicros));
  }

  /** Runs one step, and returns its count of event batches. */
  private static long deliverEventBatches(WorkerInbox source) {
    List<WorkerMessage> messages = new ArrayList<>();
    source.deliverMessages(messages::add);
    return messages.stream().filter(WorkerMessage.StreamEvents.class::isInstance).count();
  }
}
