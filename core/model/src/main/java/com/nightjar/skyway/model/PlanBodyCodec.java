package com.nightjar.skyway.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Encodes the reservations and constraints of one plan for {@link PlanCodec}, with times relative
 * to {@code baseSeconds} and cells to {@code basePath}.
 */
final class PlanBodyCodec {
  // The type of a constraint, and the flags above it.
  private static final int CAPACITY_CAP = 0;
  private static final int NOISE_CAP = 1;
  private static final int FREEZE = 2;
  private static final int CORRIDOR_CONSTRAINT = 3;
  private static final int TYPE_MASK = 3;
  private static final int HAS_FREEZE_LAYERS = 1 << 2;
  private static final int HAS_SCHEDULE = 1 << 3;
  private static final int HAS_REASON = 1 << 4;
  private static final int HAS_PERMITS = 1 << 5;

  private final long baseSeconds;
  private final int resolution;
  private final long basePath;

  PlanBodyCodec(long baseSeconds, int resolution, long basePath) {
    this.baseSeconds = baseSeconds;
    this.resolution = resolution;
    this.basePath = basePath;
  }

  /** Reads the cell resolution and the first cell, which precede the reservations. */
  static PlanBodyCodec readFrom(BinaryReader reader, long baseSeconds) {
    return new PlanBodyCodec(
        baseSeconds, reader.readInt(Cells.MAX_RESOLUTION), reader.readVarint());
  }

  long getBaseSeconds() {
    return baseSeconds;
  }

  /** Writes the fields of {@link #readFrom}, and then {@code reservations}. */
  void writeReservations(List<Reservation> reservations, BinaryWriter writer) {
    writer.writeVarint(resolution).writeVarint(basePath).writeVarint(reservations.size());
    for (Reservation reservation : reservations) {
      writeReservation(reservation, writer);
    }
  }

  private void writeReservation(Reservation reservation, BinaryWriter writer) {
    reservation.cells().writeTo(writer, resolution, basePath);
    writer.writeVarint(reservation.layerMask());
    writeWindow(reservation.window(), writer);
  }

  Reservation readReservation(BinaryReader reader) {
    return new Reservation(
        CellSet.readFrom(reader, resolution, basePath), reader.readVarint(), readWindow(reader));
  }

  /** Returns the offset after the reservations. Its own reader stays in registers. */
  int readCellGroups(byte[] content, int startOffset, CellGroups output) {
    BinaryReader reader = new BinaryReader(content, startOffset, content.length);
    output.startPlan(resolution);
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      long cellCount = reader.readVarint();
      long path = basePath + reader.readSignedVarint();
      long prefix = path >>> CellGroups.GROUP_BITS;
      long mask = 1L << path;
      while (--cellCount > 0) {
        path += reader.readVarint();
        if (path >>> CellGroups.GROUP_BITS != prefix) {
          output.addGroup(prefix, mask);
          prefix = path >>> CellGroups.GROUP_BITS;
          mask = 0;
        }
        mask |= 1L << path;
      }
      output.addGroup(prefix, mask);
      output.addReservation(reader.readVarint(), readSeconds(reader, 0), readSeconds(reader, 1));
    }
    return reader.getOffset();
  }

  List<Constraint> sortConstraints(List<Constraint> constraints) {
    return constraints.isEmpty()
        ? constraints
        : sortDistinct(constraints, Comparator.comparing(this::encodeConstraint, Arrays::compare));
  }

  private byte[] encodeConstraint(Constraint constraint) {
    BinaryWriter writer = new BinaryWriter(64);
    writeConstraint(constraint, false, writer);
    return writer.toByteArray();
  }

  void writeConstraints(
      List<Constraint> constraints, boolean includesOffsets, BinaryWriter writer) {
    writer.writeVarint(constraints.size());
    for (int index = 0; index < constraints.size(); index++) {
      writeConstraint(constraints.get(index), includesOffsets, writer);
    }
  }

  private void writeConstraint(
      Constraint constraint, boolean includesOffsets, BinaryWriter writer) {
    WeeklySchedule schedule = constraint.terms().schedule();
    String reason = constraint.terms().reason();
    writeWindow(constraint.window(), writer);
    writer.writeVarint(
        getType(constraint)
            | (schedule == null ? 0 : HAS_SCHEDULE)
            | (reason.isEmpty() ? 0 : HAS_REASON));
    if (schedule != null) {
      schedule.writeTo(writer, includesOffsets);
    }
    if (!reason.isEmpty()) {
      writer.writeString(reason);
    }
    if (constraint instanceof Constraint.CellConstraint cellConstraint) {
      cellConstraint.cells().writeArea(writer, resolution, basePath);
    }
    switch (constraint) {
      case Constraint.CapacityCap cap ->
          writer.writeVarint(cap.layerMask()).writeVarint(cap.limit());
      case Constraint.NoiseCap cap -> writer.writeVarint(cap.limitDb());
      case Constraint.Freeze freeze -> {
        if (freeze.layerMask() != Constraint.Freeze.ALL_LAYERS) {
          writer.writeVarint(freeze.layerMask());
        }
        if (!freeze.permits().isDefault()) {
          freeze.permits().writeTo(writer);
        }
      }
      case Constraint.CorridorConstraint corridor ->
          writer
              .writeBoolean(corridor.isClosure())
              .writeList(corridor.corridors(), (name, output) -> output.writeString(name))
              .writeVarint(corridor.atLeast());
    }
  }

  private static int getType(Constraint constraint) {
    return switch (constraint) {
      case Constraint.CapacityCap _ -> CAPACITY_CAP;
      case Constraint.NoiseCap _ -> NOISE_CAP;
      case Constraint.Freeze freeze ->
          FREEZE
              | (freeze.layerMask() == Constraint.Freeze.ALL_LAYERS ? 0 : HAS_FREEZE_LAYERS)
              | (freeze.permits().isDefault() ? 0 : HAS_PERMITS);
      case Constraint.CorridorConstraint _ -> CORRIDOR_CONSTRAINT;
    };
  }

  Constraint readConstraint(BinaryReader reader) {
    Window window = readWindow(reader);
    int type = reader.readInt(2 * HAS_PERMITS - 1);
    Constraint.Terms terms =
        new Constraint.Terms(
            window,
            (type & HAS_SCHEDULE) == 0 ? null : WeeklySchedule.readFrom(reader),
            (type & HAS_REASON) == 0 ? "" : reader.readString());
    return switch (type & TYPE_MASK) {
      case CAPACITY_CAP ->
          new Constraint.CapacityCap(
              terms, readArea(reader), reader.readVarint(), reader.readVarint());
      case NOISE_CAP ->
          new Constraint.NoiseCap(terms, readArea(reader), reader.readInt(Noise.MAX_DECIBELS));
      case FREEZE ->
          new Constraint.Freeze(
              terms,
              readArea(reader),
              (type & HAS_FREEZE_LAYERS) == 0 ? Constraint.Freeze.ALL_LAYERS : reader.readVarint(),
              (type & HAS_PERMITS) == 0 ? Permits.NONE : Permits.readFrom(reader));
      default ->
          new Constraint.CorridorConstraint(
              terms,
              reader.readBoolean(),
              reader.readList(BinaryReader::readString),
              reader.readInt());
    };
  }

  private CellSet readArea(BinaryReader reader) {
    return CellSet.readArea(reader, resolution, basePath);
  }

  private void writeWindow(Window window, BinaryWriter writer) {
    writeTime(window.startNanos(), writer);
    writeTime(window.endNanos(), writer);
  }

  private Window readWindow(BinaryReader reader) {
    return new Window(readTime(reader), readTime(reader));
  }

  /** Writes the seconds before the base, with a low bit that says whether nanoseconds follow. */
  private void writeTime(long unixNanos, BinaryWriter writer) {
    long secondsBeforeBase = baseSeconds - Math.floorDiv(unixNanos, Window.NANOS_PER_SECOND);
    long fractionNanos = Math.floorMod(unixNanos, Window.NANOS_PER_SECOND);
    writer.writeVarint(secondsBeforeBase << 1 | Long.signum(fractionNanos));
    if (fractionNanos != 0) {
      writer.writeVarint(fractionNanos);
    }
  }

  private long readTime(BinaryReader reader) {
    long value = reader.readVarint();
    long fractionNanos = (value & 1) == 0 ? 0 : reader.readVarint();
    return (baseSeconds - (value >>> 1)) * Window.NANOS_PER_SECOND + fractionNanos;
  }

  /** Reads a time, and replaces a fraction of a second by {@code fractionSeconds}. */
  private long readSeconds(BinaryReader reader, int fractionSeconds) {
    long value = reader.readVarint();
    boolean hasFraction = (value & 1) != 0 && reader.readVarint() != 0;
    return baseSeconds - (value >>> 1) + (hasFraction ? fractionSeconds : 0);
  }

  static <T> List<T> sortDistinct(List<T> values, Comparator<T> comparator) {
    int risingCount = 1;
    while (risingCount < values.size()
        && comparator.compare(values.get(risingCount - 1), values.get(risingCount)) < 0) {
      risingCount++;
    }
    if (risingCount >= values.size()) {
      return values;
    }
    List<T> sorted = new ArrayList<>(values);
    sorted.sort(comparator);
    int distinctCount = 1;
    for (int index = 1; index < sorted.size(); index++) {
      if (comparator.compare(sorted.get(distinctCount - 1), sorted.get(index)) != 0) {
        sorted.set(distinctCount++, sorted.get(index));
      }
    }
    sorted.subList(distinctCount, sorted.size()).clear();
    return sorted;
  }
}
