package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FlightStarts;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the earlier versions of a flight for {@link FlightStarts}. */
final class FlightStartReader {
  private FlightStartReader() {}

  /**
   * Returns whether {@code unless_started} now rejects replacing the active plan {@code id}. Raises
   * {@link ErrorCode#UNAVAILABLE} if no node can read one of its earlier versions.
   */
  static boolean hasStarted(SkywayClient client, PlanId id, Plan plan, Instant filedAt) {
    FlightStarts starts = new FlightStarts(Instant.EPOCH.until(client.readServiceTime()).toNanos());
    starts.addFlight(id, plan, ChronoUnit.MICROS.between(Instant.EPOCH, filedAt));
    while (starts.findNextTarget() instanceof PlanId targetId) {
      // If this node only lags, the one that gets the withdrawal still finds the plan.
      if (findPlan(client, targetId) instanceof PlanAnswer target
          && target.plan() instanceof Plan content) {
        starts.addTarget(
            content,
            ChronoUnit.MICROS.between(Instant.EPOCH, Objects.requireNonNull(target.filedAt())));
      } else {
        starts.skipArchivedTarget();
      }
    }
    return starts.hasStarted(id);
  }

  private static @Nullable PlanAnswer findPlan(SkywayClient client, PlanId id) {
    try {
      return client.readLocalPlan(id);
    } catch (RequestException error) {
      if (error.getCode() != ErrorCode.NOT_FOUND && error.getCode() != ErrorCode.ARCHIVED) {
        throw error;
      }
      return null;
    }
  }
}
