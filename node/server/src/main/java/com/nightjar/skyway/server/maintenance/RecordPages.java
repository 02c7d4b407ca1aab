package com.nightjar.skyway.server.maintenance;

import com.nightjar.skyway.model.PlanRecord;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** Yields plans in position order, at the pace of its caller. */
@FunctionalInterface
public interface RecordPages extends Closeable {
  /** Returns the next plans, or none at the end. */
  List<PlanRecord> readPage() throws IOException;

  /** Visits the remaining plans. */
  default void visitRecords(History.Visitor visitor) throws IOException {
    for (List<PlanRecord> page = readPage(); !page.isEmpty(); page = readPage()) {
      for (PlanRecord record : page) {
        visitor.visitRecord(record);
      }
    }
  }

  @Override
  default void close() throws IOException {}
}
