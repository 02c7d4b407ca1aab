package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.model.Positions;
import java.io.IOException;

/** Two inputs that cannot both be part of one history. */
final class ForkedHistoryException extends IOException {
  private static final long serialVersionUID = 1;

  ForkedHistoryException(Object firstSource, Object secondSource, long position) {
    super(
        "%s and %s hold different histories at position %s; omit the input whose history the cluster has given up"
            .formatted(firstSource, secondSource, Positions.formatPosition(position)));
  }
}
