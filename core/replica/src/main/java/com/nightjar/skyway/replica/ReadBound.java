package com.nightjar.skyway.replica;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.Positions;
import java.util.List;

/** The position at which a query is answered. */
public record ReadBound(long position, Mode mode) {
  /** Any position. */
  public static final ReadBound NONE = ofSession(Positions.ORIGIN);

  /** How the answer's position relates to the bound's. The ordinals are the wire format. */
  public enum Mode {
    /** It is at least as high. */
    AT_LEAST,
    /** It is equal. A query that the engine answers needs a position of the last few seconds. */
    EXACT,
    /** It is at least as high, and covers every plan that was acknowledged before the request. */
    LATEST,
    /**
     * A listing has what the partitions have stored, also above undecided plans. It is incomplete:
     * lower plans may turn up later. Every partition must have reached the bound's position; with
     * the origin, one that does not answer is left out, and the result is stale. A decided plan by
     * id comes from any partition that has it, perhaps without its replacement.
     */
    UNORDERED
  }

  public static ReadBound ofSession(long session) {
    return new ReadBound(session, Mode.AT_LEAST);
  }

  public static ReadBound ofExact(long position) {
    return new ReadBound(position, Mode.EXACT);
  }

  public static ReadBound readFrom(BinaryReader reader) {
    return new ReadBound(reader.readLong(), reader.readElement(List.of(Mode.values())));
  }

  @SuppressWarnings("EnumOrdinal") // The ordinals are the wire format.
  public void writeTo(BinaryWriter writer) {
    writer.writeLong(position).writeVarint(mode.ordinal());
  }

  /** Returns the position of a read at a partition that can answer at {@code availablePosition}. */
  public long choosePosition(long availablePosition) {
    return mode == Mode.AT_LEAST ? Math.max(position, availablePosition) : position;
  }
}
