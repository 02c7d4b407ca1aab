package com.nightjar.skyway.replica.message;

import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.RuleViolations;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.replica.AreaLoad;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadResult;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.agrona.collections.LongArrayList;

/** Encodes queries and their answers between nodes, and merges the partitions' answers. */
public final class QueryCodec {
  private static final int PLAN_BY_ID = 0;
  private static final int OCCUPANCY = 1;
  private static final int ACTIVE_PLANS = 2;
  private static final int LISTING = 3;
  private static final int STATE = 4;
  private static final int APPEND_POSITION = 5;
  private static final int ACKNOWLEDGED_POSITION = 6;
  private static final int STORED_PLAN = 7;
  private static final int DRY_RUN = 8;
  private static final int VIOLATIONS = 15;

  private static final List<AreaSelection> AREA_SELECTIONS = List.of(AreaSelection.values());

  /** The operations on one type of answer. */
  public record ResultType<T>(
      BiConsumer<T, BinaryWriter> writeValue,
      Function<BinaryReader, T> readValue,
      Function<List<T>, T> mergeValues) {
    void writeResult(ReadResult<T> result, BinaryWriter writer) {
      writeValue.accept(result.value(), writer.writeLong(result.through()));
      writer.writeBoolean(result.isStale()).writeVarint(result.costMicros());
    }

    ReadResult<T> readResult(BinaryReader reader) {
      return new ReadResult<>(
          reader.readLong(), readValue.apply(reader), reader.readBoolean(), reader.readVarint());
    }

    /** Merges results that have one position. */
    public ReadResult<T> mergeResults(List<ReadResult<T>> results) {
      return new ReadResult<>(
          results.getFirst().through(),
          mergeValues.apply(results.stream().map(ReadResult::value).toList()),
          results.stream().anyMatch(ReadResult::isStale),
          results.stream().mapToLong(ReadResult::costMicros).sum());
    }
  }

  private static final ResultType<PlanState> PLAN_STATE =
      new ResultType<>(PlanState::writeTo, PlanState::readFrom, List::getFirst);
  private static final ResultType<StateSummary> SUMMARY =
      new ResultType<>(
          StateSummary::writeTo, StateSummary::readFrom, createReducer(StateSummary::addSummary));
  private static final ResultType<Verdict> VERDICT =
      new ResultType<>(Verdict::writeTo, Verdict::readFrom, createReducer(Verdict::combineVotes));
  private static final ResultType<AreaLoad> LOAD =
      new ResultType<>(AreaLoad::writeTo, AreaLoad::readFrom, createReducer(AreaLoad::mergeLoad));
  private static final ResultType<Long> POSITION =
      new ResultType<>(
          (position, writer) -> writer.writeLong(position),
          BinaryReader::readLong,
          Collections::max);
  static final ResultType<List<Long>> POSITIONS =
      new ResultType<>(
          (positions, writer) -> writer.writeList(positions, POSITION.writeValue()),
          reader -> reader.readList(POSITION.readValue()),
          lists ->
              lists.stream()
                  .flatMap(List::stream)
                  .sorted()
                  .distinct()
                  .collect(Collectors.toCollection(LongArrayList::new)));

  private QueryCodec() {}

  @SuppressWarnings("unchecked") // Each case matches the type argument of its query.
  public static <T> ResultType<T> getResultType(Query<T> query) {
    return (ResultType<T>)
        switch (query) {
          case Query.PlanById _, Query.StoredPlan _ -> PLAN_STATE;
          case Query.Occupancy _ -> LOAD;
          case Query.ActivePlans _ -> POSITIONS;
          case Query.Listing listing ->
              new ResultType<>(
                  PlanPage::writeTo,
                  PlanPage::readFrom,
                  pages -> PlanPage.mergePages(pages, listing.limit()));
          case Query.State _ -> SUMMARY;
          case Query.DryRun _ -> VERDICT;
          case Query.Violations _ ->
              new ResultType<>(
                  RuleViolations::writeTo,
                  RuleViolations::readFrom,
                  createReducer(RuleViolations::mergeViolations));
          case Query.AppendPosition _, Query.AcknowledgedPosition _ -> POSITION;
        };
  }

  static void writeQuery(Query<?> query, BinaryWriter writer) {
    switch (query) {
      case Query.PlanById plan -> plan.id().writeTo(writer.writeVarint(PLAN_BY_ID));
      case Query.Occupancy area ->
          FilterCodec.writeArea(area.cells(), area.window(), writer.writeVarint(OCCUPANCY));
      case Query.ActivePlans area -> {
        FilterCodec.writeArea(area.cells(), area.window(), writer.writeVarint(ACTIVE_PLANS));
        writer.writeVarint(AREA_SELECTIONS.indexOf(area.selection()));
      }
      case Query.Listing listing -> {
        FilterCodec.writeFilter(listing.filter(), writer.writeVarint(LISTING));
        writer.writeLong(listing.after()).writeLong(listing.until()).writeVarint(listing.limit());
        writer.writeBoolean(listing.omitsArchived());
      }
      case Query.StoredPlan plan -> plan.id().writeTo(writer.writeVarint(STORED_PLAN));
      case Query.State _ -> writer.writeVarint(STATE);
      case Query.AppendPosition _ -> writer.writeVarint(APPEND_POSITION);
      case Query.AcknowledgedPosition _ -> writer.writeVarint(ACKNOWLEDGED_POSITION);
      case Query.Violations change -> change.plan().writeTo(writer.writeVarint(VIOLATIONS));
      case Query.DryRun dryRun -> dryRun.plan().writeTo(writer.writeVarint(DRY_RUN));
    }
  }

  static Query<?> readQuery(BinaryReader reader) {
    return switch (reader.readInt(VIOLATIONS)) {
      case VIOLATIONS -> new Query.Violations(EncodedPlan.readFrom(reader));
      case PLAN_BY_ID -> new Query.PlanById(PlanId.readFrom(reader));
      case OCCUPANCY ->
          new Query.Occupancy(FilterCodec.readCells(reader), FilterCodec.readWindow(reader));
      case ACTIVE_PLANS ->
          new Query.ActivePlans(
              FilterCodec.readCells(reader),
              FilterCodec.readWindow(reader),
              reader.readElement(AREA_SELECTIONS));
      case LISTING ->
          new Query.Listing(
              FilterCodec.readFilter(reader),
              reader.readLong(),
              reader.readLong(),
              reader.readInt(),
              reader.readBoolean());
      case STORED_PLAN -> new Query.StoredPlan(PlanId.readFrom(reader));
      case STATE -> new Query.State();
      case APPEND_POSITION -> new Query.AppendPosition();
      case ACKNOWLEDGED_POSITION -> new Query.AcknowledgedPosition();
      default -> new Query.DryRun(EncodedPlan.readFrom(reader));
    };
  }

  private static <T> Function<List<T>, T> createReducer(BinaryOperator<T> combine) {
    return values -> values.stream().reduce(combine).orElseThrow();
  }
}
