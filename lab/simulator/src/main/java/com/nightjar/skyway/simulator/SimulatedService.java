package com.nightjar.skyway.simulator;

import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.GenerationStatus;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.message.SequencerMessage;
import com.nightjar.skyway.replica.message.WorkerMessage;
import com.nightjar.skyway.replication.OperatorStatement;

/** Passes requests to the workers of one process, as the server's runtime does. */
record SimulatedService(SimulatedProcess process) implements ReplicaService {
  @Override
  public void submitPlan(Submission submission, ResponseHandler<Acknowledgement> handler) {
    process.deliverRequest(
        new WorkerMessage.SubmitPlan(
            submission, handler, process.getRegistry().selectHandoffNode(submission)));
  }

  @Override
  public <T> void runQuery(
      Query<T> query, ReadBound bound, ResponseHandler<ReadResult<T>> handler) {
    process.deliverRequest(new WorkerMessage.RunQuery<>(query, bound, handler));
  }

  @Override
  public void followSuccessor(long positionMicros) {
    process.postToSequencer(new SequencerMessage.SuccessorClock(positionMicros));
  }

  @Override
  public void submitStatement(OperatorStatement statement) {
    process.postToSequencer(new SequencerMessage.SubmitStatement(statement));
  }

  @Override
  public Configuration getConfiguration() {
    return process.getRegistry().getConfiguration();
  }

  @Override
  public long getConfigurationThrough() {
    return process.getRegistry().getConfigurationThrough();
  }

  @Override
  public long getServiceMicros() {
    return process.getRegistry().getReport().replication().serviceMicros();
  }

  @Override
  public boolean coversAllAttempts(long position, long expiryMicros) {
    return process.getRegistry().coversAllAttempts(position, expiryMicros);
  }

  @Override
  public NodeStatus getStatus() {
    return process.getStatus();
  }

  @Override
  public GenerationStatus getGenerationStatus() {
    return process.getRegistry().getGenerationStatus();
  }
}
