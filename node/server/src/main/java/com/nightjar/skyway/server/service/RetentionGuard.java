package com.nightjar.skyway.server.service;

import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.RetentionEdit;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Refuses a {@link RetentionEdit} that removes recent plans, or whose archive is not this cluster's
 * history.
 */
final class RetentionGuard {
  private final ReplicaCalls replica;
  private final LayoutService layouts;

  RetentionGuard(ReplicaCalls replica, LayoutService layouts) {
    this.replica = replica;
    this.layouts = layouts;
  }

  CompletableFuture<Void> checkEdit(RequestContext context, RetentionEdit edit) {
    long through = edit.parseThrough();
    if (through <= replica.getArchivedRange().through()) {
      return CompletableFuture.allOf();
    }
    long latestSeconds =
        Math.max(
            edit.cutoff().getEpochSecond(),
            TimeUnit.MICROSECONDS.toSeconds(Positions.getMicros(through)));
    if (latestSeconds
        > TimeUnit.NANOSECONDS.toSeconds(replica.getTimeNanos()) - ArchivedRange.MIN_AGE_SECONDS) {
      throw RequestException.createInvalid(
          "cutoff is %s and through is %s, expected both at least %d s old",
          edit.cutoff(), edit.through(), ArchivedRange.MIN_AGE_SECONDS);
    }
    // The successor's nodes would start from different bases.
    if (layouts.getLayouts().successor() != null) {
      throw RequestException.createInvalid(
          "a layout change is in progress; archive the plans after it");
    }
    return replica
        .runQuery(context, new Query.State(), ReadBound.ofExact(through))
        .thenAccept(state -> {
          if (!state.value().equals(edit.parseSummary())) {
            throw RequestException.createInvalid(
                "the archive has digest %s at position %s, expected the cluster's counts and digest %s",
                edit.digest(), edit.through(), state.value().formatDigest());
          }
        });
  }
}
