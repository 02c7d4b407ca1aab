package com.nightjar.skyway.model;

import java.util.List;

/**
 * The sum of a configuration's {@link RetentionEdit}s.
 *
 * @param summary the whole cluster's summary at the end of {@code range}
 * @param changePosition the position of the last edit
 */
public record Archive(ArchivedRange range, StateSummary summary, long changePosition) {
  static Archive of(List<Configuration.Version> versions) {
    Archive archive = new Archive(ArchivedRange.NONE, StateSummary.EMPTY, Positions.ORIGIN);
    for (Configuration.Version version : versions) {
      if (version.edit() instanceof RetentionEdit edit && edit.extendsRange(archive.range)) {
        archive = new Archive(edit.applyTo(archive.range), edit.parseSummary(), version.position());
      }
    }
    return archive;
  }
}
