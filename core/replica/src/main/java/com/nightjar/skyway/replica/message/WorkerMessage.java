package com.nightjar.skyway.replica.message;

import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.status.SequencerReport;
import java.util.List;

/** What a worker receives from the threads of its own node. */
public sealed interface WorkerMessage {
  /** A request from an API thread. */
  sealed interface ClientRequest extends WorkerMessage {
    ResponseHandler<?> handler();
  }

  /**
   * See {@link ReplicaService#submitPlan}.
   *
   * @param handoffNode the node of another region that files the plan, or -1
   */
  record SubmitPlan(
      Submission submission, ResponseHandler<Acknowledgement> handler, int handoffNode)
      implements ClientRequest {
    public SubmitPlan(Submission submission, ResponseHandler<Acknowledgement> handler) {
      this(submission, handler, -1);
    }
  }

  /** See {@link ReplicaService#runQuery}. */
  record RunQuery<T>(Query<T> query, ReadBound bound, ResponseHandler<ReadResult<T>> handler)
      implements ClientRequest {}

  /**
   * A request from the coordinator of {@code callerWorker}. Only that worker calls {@code handler}.
   */
  record Call<T>(
      int partition, PartitionRequest<T> request, int callerWorker, ResponseHandler<T> handler)
      implements WorkerMessage {}

  /** The result of a {@link Call}. */
  record CallSucceeded<T>(ResponseHandler<T> handler, T result) implements WorkerMessage {}

  /** The error of a {@link Call}. */
  record CallFailed(ResponseHandler<?> handler, RequestException error) implements WorkerMessage {}

  /**
   * The next events of a partition, which were posted at the monotonic time {@code postedMicros}.
   */
  record StreamEvents(int partition, List<StreamEvent> events, long postedMicros)
      implements WorkerMessage {}

  /** The sequencer's periodic report. */
  record Report(SequencerReport report) implements WorkerMessage {}

  /** The proposal was neither appended nor sent, so it saves nothing. */
  record ProposalRefused(int partition, Proposal proposal) implements WorkerMessage {}

  /**
   * Messages from a node, possibly this one, and whether that node can decide plans without delay.
   */
  record PeerBatch(int senderNode, boolean isSenderHealthy, List<PeerMessage> messages)
      implements WorkerMessage {}

  /** A batch from another node could not be decoded, and is only counted. */
  record MalformedBatch() implements WorkerMessage {}
}
