package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.RequestException;
import java.util.Set;

/** The names that a reader either interprets or knows to have no effect on the airspace. */
record AllowList(Set<String> names) {
  /** Creates the list of the {@code names} that white space separates. */
  static AllowList parseNames(String names) {
    return new AllowList(Set.of(names.strip().split("\\s+")));
  }

  boolean containsName(String name) {
    return names.contains(name);
  }

  /** Raises {@link RequestException}, which names {@code path}, unless {@code name} is listed. */
  void requireName(String name, String path) {
    if (!containsName(name)) {
      throw RequestException.createInvalid(
          "%.200s is not supported, and may change the airspace that the file describes; remove it if it does not",
          path);
    }
  }
}
