package com.nightjar.skyway.model;

import java.util.List;

/**
 * One zone of a publisher's files.
 *
 * @param label its name, or else its id, or else a word for its kind
 * @param isNamed whether {@code label} is a name
 * @param id the publisher's id, or empty
 * @param plans plans with only freezes and without permits. A zone that is not in force has none
 */
public record PublishedZone(String label, boolean isNamed, String id, List<Plan> plans) {
  /** Stands for omitted zones that may have any label, such as those of an unreadable file. */
  public static final String UNKNOWN_LABEL = "";
}
