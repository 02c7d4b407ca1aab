package com.nightjar.skyway.checker;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One finished operation. Times are Unix microseconds, and an absent session or position is 0. */
public sealed interface HistoryEntry {
  Exchange exchange();

  /** Returns the highest position that the response covers. */
  default long getLastPosition() {
    return switch (this) {
      case Submission submission -> submission.session();
      case Read read -> read.through();
    };
  }

  /**
   * What plans and reads have in common.
   *
   * @param sendMicros the time of the first attempt
   * @param endMicros the time of the outcome
   * @param requestSession the session token that the requests carried
   */
  record Exchange(Outcome outcome, long sendMicros, long endMicros, long requestSession) {}

  /**
   * A submitted plan. The id is a hash of the content, so the content is omitted.
   *
   * @param session the highest token that an acknowledgement carried
   */
  record Submission(
      Exchange exchange, PlanId id, long session, long position, @Nullable Verdict verdict)
      implements HistoryEntry {}

  /** An occupancy read, which reflects the plans at or below {@code through}. */
  record Read(
      Exchange exchange, CellSet cells, Window window, long through, List<OccupancyEntry> entries)
      implements HistoryEntry {}

  static HistoryEntry readFrom(BinaryReader reader) {
    Outcome outcome = reader.readElement(Outcome.VALUES);
    long sendMicros = reader.readVarint();
    Exchange exchange =
        new Exchange(
            outcome, sendMicros, sendMicros + reader.readSignedVarint(), reader.readLong());
    if (reader.readBoolean()) {
      return new Submission(
          exchange,
          PlanId.readFrom(reader),
          reader.readLong(),
          reader.readLong(),
          reader.readOptional(Verdict::readFrom));
    }
    return new Read(
        exchange,
        CellSet.readFrom(reader, reader.readInt(Cells.MAX_RESOLUTION), 0),
        new Window(reader.readLong(), reader.readLong()),
        reader.readLong(),
        reader.readList(OccupancyEntry::readFrom));
  }

  default void writeTo(BinaryWriter writer) {
    Exchange exchange = exchange();
    writer
        .writeVarint(Outcome.VALUES.indexOf(exchange.outcome()))
        .writeVarint(exchange.sendMicros());
    writer.writeSignedVarint(exchange.endMicros() - exchange.sendMicros());
    writer.writeLong(exchange.requestSession()).writeBoolean(this instanceof Submission);
    switch (this) {
      case Submission submission -> {
        submission.id().writeTo(writer);
        writer.writeLong(submission.session()).writeLong(submission.position());
        writer.writeOptional(submission.verdict(), Verdict::writeTo);
      }
      case Read read -> {
        int resolution = Cells.getResolution(read.cells().getCell(0));
        read.cells().writeTo(writer.writeVarint(resolution), resolution, 0);
        writer.writeLong(read.window().startNanos()).writeLong(read.window().endNanos());
        writer.writeLong(read.through()).writeList(read.entries(), OccupancyEntry::writeTo);
      }
    }
  }
}
