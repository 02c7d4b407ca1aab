package com.nightjar.skyway.server.read;

import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.GenerationStatus;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replication.OperatorStatement;
import java.util.function.BiConsumer;

/** A replica that answers only listings. */
public record ListingReplica(
    BiConsumer<Query.Listing, ResponseHandler<ReadResult<PlanPage>>> answerListing)
    implements ReplicaService {
  @Override
  public GenerationStatus getGenerationStatus() {
    return GenerationStatus.FIRST;
  }

  @Override
  @SuppressWarnings("unchecked") // It is the type argument of Query.Listing.
  public <T> void runQuery(
      Query<T> query, ReadBound bound, ResponseHandler<ReadResult<T>> handler) {
    ResponseHandler<?> listingHandler = handler;
    answerListing.accept(
        (Query.Listing) query, (ResponseHandler<ReadResult<PlanPage>>) listingHandler);
  }

  @Override
  public void submitPlan(Submission submission, ResponseHandler<Acknowledgement> handler) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Configuration getConfiguration() {
    return Configuration.INITIAL;
  }

  @Override
  public long getConfigurationThrough() {
    return Long.MAX_VALUE;
  }

  @Override
  public long getServiceMicros() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void followSuccessor(long positionMicros) {
    throw new UnsupportedOperationException("followSuccessor");
  }

  @Override
  public void submitStatement(OperatorStatement statement) {
    throw new UnsupportedOperationException("submitStatement");
  }

  @Override
  public NodeStatus getStatus() {
    throw new UnsupportedOperationException();
  }
}
