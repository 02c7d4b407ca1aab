package com.nightjar.skyway.checker;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Positions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Decided plans, among which is every plan at or below {@code through}. A verification above that
 * position would report the missing plans as lost. See journal/bug-early-export-loses-plans.md.
 */
public record Listing(RecordSource<DecidedPlan> plans, long through) {
  /** Returns the union of the shards' {@code files}. */
  public static Listing openFiles(List<Path> files) throws IOException {
    long through = Long.MAX_VALUE;
    for (Path file : files) {
      through =
          Math.min(through, Positions.parsePosition("through", RecordFile.LISTING.readLabel(file)));
    }
    return new Listing(RecordSource.ofFiles(RecordFile.LISTING, files), through);
  }

  public void writeFile(Path file) throws IOException {
    plans.writeFile(RecordFile.LISTING, file, Positions.formatPosition(through));
  }
}
