package com.nightjar.skyway.replica.message;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.PlanFilter;
import java.util.List;

/** Encodes the filters and areas of queries. */
final class FilterCodec {
  private static final int BY_FIELDS = 0;
  private static final int BY_LABEL = 1;
  private static final int IN_AREA = 2;
  private static final int NOTICES = 3;
  private static final int BY_IDS = 4;
  private static final int BY_INACTIVE_TARGET = 5;
  private static final int AT_POSITIONS = 6;
  private static final int ON_CORRIDORS = 7;
  private static final int ENDING_AFTER = 8;
  private static final int WITH_STUBS = 9;
  private static final List<Status> STATUSES = List.of(Status.values());

  private FilterCodec() {}

  static void writeFilter(PlanFilter filter, BinaryWriter writer) {
    switch (filter) {
      case PlanFilter.ByFields fields ->
          writer
              .writeVarint(BY_FIELDS)
              .writeOptional(fields.operator(), (operator, _) -> writer.writeString(operator))
              .writeOptional(
                  fields.status(), (status, _) -> writer.writeVarint(STATUSES.indexOf(status)))
              .writeOptional(fields.flightWindow(), FilterCodec::writeWindow)
              .writeOptional(fields.filingWindow(), FilterCodec::writeWindow);
      case PlanFilter.ByLabel label ->
          writer
              .writeVarint(BY_LABEL)
              .writeString(label.operator())
              .writeString(label.reference())
              .writeOptional(label.homeZone(), (zone, _) -> writer.writeVarint(zone));
      case PlanFilter.InArea area -> {
        writeArea(area.cells(), area.window(), writer.writeVarint(IN_AREA));
        writer.writeOptional(area.operator(), (operator, _) -> writer.writeString(operator));
      }
      case PlanFilter.OnCorridors names ->
          writeWindow(
              names.window(),
              writer
                  .writeVarint(ON_CORRIDORS)
                  .writeList(names.corridors(), (name, _) -> writer.writeString(name)));
      case PlanFilter.EndingAfter end ->
          writer.writeVarint(ENDING_AFTER).writeLong(end.unixSeconds());
      case PlanFilter.Notices notices ->
          writer.writeVarint(NOTICES).writeString(notices.operator());
      case PlanFilter.WithStubs plans ->
          writer.writeVarint(WITH_STUBS).writeList(plans.ids(), PlanId::writeTo);
      case PlanFilter.ByIds plans ->
          writer.writeVarint(BY_IDS).writeList(plans.ids(), PlanId::writeTo);
      case PlanFilter.ByInactiveTarget plans ->
          writer.writeVarint(BY_INACTIVE_TARGET).writeList(plans.targets(), PlanId::writeTo);
      case PlanFilter.AtPositions plans -> {
        QueryCodec.POSITIONS
            .writeValue()
            .accept(plans.positions(), writer.writeVarint(AT_POSITIONS));
        plans.cells().writeTo(writer);
      }
    }
  }

  static PlanFilter readFilter(BinaryReader reader) {
    return switch (reader.readInt(WITH_STUBS)) {
      case BY_FIELDS ->
          new PlanFilter.ByFields(
              reader.readOptional(BinaryReader::readString),
              reader.readOptional(_ -> reader.readElement(STATUSES)),
              reader.readOptional(FilterCodec::readWindow),
              reader.readOptional(FilterCodec::readWindow));
      case BY_LABEL ->
          new PlanFilter.ByLabel(
              reader.readString(), reader.readString(), reader.readOptional(BinaryReader::readInt));
      case IN_AREA ->
          new PlanFilter.InArea(
              readCells(reader), readWindow(reader), reader.readOptional(BinaryReader::readString));
      case ON_CORRIDORS ->
          new PlanFilter.OnCorridors(reader.readList(BinaryReader::readString), readWindow(reader));
      case ENDING_AFTER -> new PlanFilter.EndingAfter(reader.readLong());
      case NOTICES -> new PlanFilter.Notices(reader.readString());
      case WITH_STUBS -> new PlanFilter.WithStubs(reader.readList(PlanId::readFrom));
      case BY_IDS -> new PlanFilter.ByIds(reader.readList(PlanId::readFrom));
      case BY_INACTIVE_TARGET -> new PlanFilter.ByInactiveTarget(reader.readList(PlanId::readFrom));
      default ->
          new PlanFilter.AtPositions(
              QueryCodec.POSITIONS.readValue().apply(reader), readCells(reader));
    };
  }

  static void writeArea(CellSet cells, Window window, BinaryWriter writer) {
    cells.writeTo(writer);
    writeWindow(window, writer);
  }

  static CellSet readCells(BinaryReader reader) {
    return CellSet.readFrom(reader, reader.readInt(Cells.MAX_RESOLUTION), 0);
  }

  static Window readWindow(BinaryReader reader) {
    return new Window(reader.readLong(), reader.readLong());
  }

  private static void writeWindow(Window window, BinaryWriter writer) {
    writer.writeLong(window.startNanos()).writeLong(window.endNanos());
  }
}
