package com.nightjar.skyway.replica.message;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.MalformedDataException;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.ReplacementRights;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.AreaLoad;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A damaged message is decoded or refused, in time and memory that follow its size. */
final class MessageFuzzTest {
  private static final int MUTATION_COUNT = 20_000;
  private static final PlanId ID = new PlanId(1, 2, 3);
  private static final EncodedPlan PLAN = new EncodedPlan(ID, new byte[40]);
  private static final CellSet CELLS = CellSet.of(0x8926cb91287ffffL, 0x8926cb9128fffffL);
  private static final Window WINDOW = Window.ofSeconds(1_800_000_000, 1_800_000_060);
  private static final Verdict VERDICT =
      Verdict.createExcluded(Conflict.createCapacity(5, CELLS.getCell(0), 1, List.of(ID, ID)));
  private static final DecidedPlan DECIDED = new DecidedPlan(PLAN, 99, VERDICT, Evidence.EMPTY);

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void decodesOrRefusesProposals() {
    fuzzDecoder(
        new Proposal(new EntryPayload(PLAN, new int[] {7, 900}, new int[] {0, 1}), 5, 8, 6, 2)
            ::writeTo,
        Proposal::readFrom);
  }

  @Test
  void decodesOrRefusesVotes() {
    AttemptKey key = new AttemptKey(99, ID);
    for (PartitionMessage vote :
        List.of(
            new Vote(2, key, 3, true, true, false, VERDICT, Evidence.EMPTY, true),
            new ConditionalVote(2, key, key, VERDICT, Verdict.ADMITTED))) {
      fuzzDecoder(
          writer -> PeerMessage.CODEC.writeMessage(new PeerMessage.ForPartition(1, vote), writer),
          PeerMessage.CODEC::readMessage);
    }
  }

  @Test
  void decodesOrRefusesRequestsAndTheirResults() {
    fuzzRequest(
        new PartitionRequest.Submit(PLAN, new int[] {7}, 5, 8, 6, 7, 9),
        new Acknowledgement(ID, 99, 99, VERDICT));
    fuzzRequest(
        new PartitionRequest.Handoff(PLAN, 5, 8, new ReplacementRights("a", true, false), 7, 9),
        new Acknowledgement(ID, 99, 99, VERDICT));
    fuzzRead(new Query.PlanById(ID), new PlanState(DECIDED, ID));
    fuzzRead(
        new Query.Occupancy(CELLS, WINDOW),
        new AreaLoad(List.of(new OccupancyEntry(CELLS.getCell(0), 1, 2, 3, 4)), true));
    fuzzRead(new Query.ActivePlans(CELLS, WINDOW, AreaSelection.CELLS), List.of(5L, 7L));
    fuzzRead(new Query.AppendPosition(), 5L);
    fuzzRead(new Query.AcknowledgedPosition(), 5L);
    for (PlanFilter filter :
        List.of(
            PlanFilter.ALL,
            new PlanFilter.ByFields("operator", Status.EXCLUDED, WINDOW, WINDOW),
            new PlanFilter.ByLabel("operator", "reference"),
            new PlanFilter.InArea(CELLS, WINDOW),
            new PlanFilter.Notices("operator"),
            new PlanFilter.EndingAfter(7),
            new PlanFilter.AtPositions(List.of(5L), CellSet.of()),
            new PlanFilter.ByIds(List.of(ID)),
            new PlanFilter.ByInactiveTarget(List.of(ID)),
            new PlanFilter.AtPositions(List.of(5L), CELLS))) {
      fuzzRead(
          new Query.Listing(filter, 5, 500, 10),
          new PlanPage(List.of(new PlanRecord(DECIDED, new Replacement(ID, 7))), 99));
    }
    fuzzRead(new Query.StoredPlan(ID), new PlanState(DECIDED, ID));
    fuzzRead(new Query.State(), StateSummary.EMPTY);
    fuzzRead(new Query.DryRun(PLAN), VERDICT);
  }

  private <T> void fuzzRead(Query<T> query, T value) {
    fuzzRequest(
        new PartitionRequest.Read<>(query, ReadBound.ofExact(99)), new ReadResult<>(99, value));
  }

  private <T> void fuzzRequest(PartitionRequest<T> request, T result) {
    fuzzDecoder(request::writeTo, PartitionRequest::readFrom);
    fuzzDecoder(writer -> request.writeResult(result, writer), request::readResult);
  }

  /** Any exception but {@link MalformedDataException} fails the test, as does a lack of memory. */
  private void fuzzDecoder(Consumer<BinaryWriter> encoder, Consumer<BinaryReader> decoder) {
    BinaryWriter writer = new BinaryWriter(256);
    encoder.accept(writer);
    byte[] message = writer.toByteArray();
    BinaryReader intact = new BinaryReader(message);
    decoder.accept(intact);
    assertThat(intact.hasRemaining()).isFalse();
    int refusedCount = 0;
    for (int count = 0; count < MUTATION_COUNT; count++) {
      try {
        decoder.accept(new BinaryReader(mutateMessage(message)));
      } catch (MalformedDataException _) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isBetween(1, MUTATION_COUNT - 1);
  }

  private byte[] mutateMessage(byte[] message) {
    byte[] mutated =
        Arrays.copyOf(
            message,
            random.nextInt(4) == 0 ? random.nextInt(1, 2 * message.length) : message.length);
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      int index = random.nextInt(mutated.length);
      // A run of continuation bytes turns a count into a huge one.
      Arrays.fill(mutated, index, Math.min(mutated.length, index + random.nextInt(5)), (byte) 0xff);
      mutated[random.nextInt(mutated.length)] = (byte) random.nextInt(256);
    }
    return mutated;
  }
}
