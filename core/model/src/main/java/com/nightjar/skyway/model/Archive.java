package com.nightjar.skyway.model;

import java.util.List;

/**
 * The sum of a configuration's {@link RetentionEdit}s.
 *
 * @param summary the whole cluster's summary at the end of {@code range}
 * @param changePosition the position of the last edit
 * @param stubsAfter every removed plan above this position has a {@link PlanStubs stub}
 */
public record Archive(
    ArchivedRange range, StateSummary summary, long changePosition, long stubsAfter) {
  /** The reference of the archive changes since 0.3.0, whose nodes keep stubs. */
  public static final String CHANGE_REFERENCE = "archive with stubs";

  static Archive of(List<Configuration.Version> versions) {
    Archive archive =
        new Archive(ArchivedRange.NONE, StateSummary.EMPTY, Positions.ORIGIN, Positions.ORIGIN);
    for (Configuration.Version version : versions) {
      if (version.edit() instanceof RetentionEdit edit && edit.extendsRange(archive.range)) {
        archive =
            new Archive(
                edit.applyTo(archive.range),
                edit.parseSummary(),
                version.position(),
                version.reference().equals(CHANGE_REFERENCE)
                    ? archive.stubsAfter
                    : edit.parseThrough());
      }
    }
    return archive;
  }
}
