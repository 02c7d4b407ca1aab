package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.client.InactivePlanException;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.importer.PlanSplitter;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Cancels the freezes of earlier runs of a command. With a relative time each run files other
 * plans, and a run whose outcome is unknown has not reported its own.
 */
final class RepeatedFreezes {
  private final SkywayClient client;
  private final WindowOptions times;

  RepeatedFreezes(SkywayClient client, WindowOptions times) {
    this.client = client;
    this.times = times;
  }

  /**
   * Cancels and returns those of {@code activePlans} that one with {@code ownIds} repeats. It also
   * cancels such freezes of {@code undecidedFile}.
   */
  List<PlanId> cancelEarlierFreezes(
      List<ListedPlan> activePlans, List<PlanId> ownIds, UndecidedFreezeFile undecidedFile) {
    List<PlanId> cancelledIds = new ArrayList<>();
    List<ListedPlan> ownPlans =
        activePlans.stream().filter(plan -> ownIds.contains(plan.id())).toList();
    for (ListedPlan own : ownPlans) {
      for (ListedPlan earlier : activePlans) {
        if (earlier.position().compareTo(own.position()) < 0
            && !ownIds.contains(earlier.id())
            && repeatsFreeze(
                Objects.requireNonNull(own.plan()), Objects.requireNonNull(earlier.plan()))) {
          cancelFreeze(earlier.id(), Objects.requireNonNull(earlier.plan()));
          cancelledIds.add(earlier.id());
        }
      }
    }
    undecidedFile.drainWindows(
        times.createWindow(),
        window -> {
          for (ListedPlan listed : ownPlans) {
            Plan own = Objects.requireNonNull(listed.plan());
            Plan earlier = changeWindow(own, window);
            PlanId id = client.computePlanId(earlier);
            // The cancellation of a freeze that has not been in force opens nothing.
            boolean hasNotBeenInForce =
                times.matchesEarlierRun(window)
                    && window.overlapsWindow(own.constraints().getFirst().window())
                    && (client.getAirspace().getStartSlot(window) > readCurrentSlot()
                        || activePlans.stream().noneMatch(plan -> plan.id().equals(id)));
            if (!cancelledIds.contains(id)
                && (hasNotBeenInForce || repeatsFreeze(own, earlier))
                && resendFreeze(earlier)) {
              cancelFreeze(id, earlier);
              cancelledIds.add(id);
            }
          }
        });
    return cancelledIds;
  }

  /** Only a saved plan can be cancelled. Returns whether {@code freeze} is active. */
  private boolean resendFreeze(Plan freeze) {
    try {
      Withdrawals.requireAdmitted("freeze", client.submitPlan(freeze));
      return true;
    } catch (InactivePlanException _) {
      return false;
    } catch (RequestException error) {
      // The delayed request gets the same refusal.
      if (error.getCode() == ErrorCode.INVALID_REQUEST || error.getCode() == ErrorCode.ARCHIVED) {
        return false;
      }
      throw error;
    }
  }

  private static Plan changeWindow(Plan freeze, Window window) {
    return freeze.withEffects(
        List.of(), List.of(freeze.constraints().getFirst().withWindow(window)), freeze.replaces());
  }

  /** Only a freeze whose remaining slots all stay frozen counts. */
  private boolean repeatsFreeze(Plan own, Plan earlier) {
    if (earlier.constraints().size() != 1
        || !earlier.reservations().isEmpty()
        || !own.reference().equals(earlier.reference())) {
      return false;
    }
    Constraint freeze = earlier.constraints().getFirst();
    Window window = times.createWindow();
    Plan moved = changeWindow(earlier, window);
    Airspace airspace = client.getAirspace();
    long firstSlot = Math.max(airspace.getStartSlot(freeze.window()), readCurrentSlot());
    return times.matchesEarlierRun(freeze.window())
        && airspace.getStartSlot(window) <= firstSlot
        && client.computePlanId(moved).equals(client.computePlanId(own));
  }

  private long readCurrentSlot() {
    return client.getAirspace().getStartSlot(client.readServiceTime().getEpochSecond());
  }

  /** An exclusion means that another plan has replaced the freeze. */
  private void cancelFreeze(PlanId id, Plan freeze) {
    SubmitAnswer answer =
        client.submitPlan(
            CancelCommand.createCancellation(
                freeze.operator(),
                PlanSplitter.appendSuffix(freeze.reference(), " (cancellation)"),
                List.of(id)));
    if (answer.conflict() == null) {
      Withdrawals.requireAdmitted("cancellation", answer);
    }
  }
}
