package com.nightjar.skyway.membership;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.AirspaceRules;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.RuleEdit;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The conditions for adding cells to a corridor in a layout change. A corridor without constraints
 * affects no verdict, so it must be retired in every slot that a plan can use at the switch.
 */
public final class CorridorExtensions {
  private CorridorExtensions() {}

  /**
   * Raises {@link RequestException} unless each corridor that {@code successor} extends is retired
   * for all plans above the position {@code through}.
   */
  public static void requireRetired(
      Airspace current, Airspace successor, Configuration configuration, long through) {
    AirspaceRules rules = configuration.getRules(successor);
    long firstUsableSlot =
        current.getStartSlot(
            TimeUnit.MICROSECONDS.toSeconds(Positions.getMicros(through))
                - PlanValidator.MAX_PAST_SECONDS);
    for (String name : listExtendedNames(current, successor)) {
      long retiredSlot = findLastingRetirement(rules, name, firstUsableSlot);
      if (retiredSlot == AirspaceRules.LATEST) {
        throw RequestException.createInvalid(
            "corridor \"%s\" gains cells, so no constraint may name it; retire it with 'skyway config airspace', and reinstate it after the change",
            name);
      }
      if (retiredSlot > firstUsableSlot) {
        throw RequestException.createInvalid(
            "plans can still use the slots before the retirement of corridor \"%s\"; repeat the command after %s",
            name,
            Instant.ofEpochSecond(
                current.getSlotStartSeconds(retiredSlot) + PlanValidator.MAX_PAST_SECONDS));
      }
    }
  }

  /**
   * Raises {@link RequestException} if {@code edit} could reinstate a corridor between a handover
   * and its switch, where a constraint would be judged without the added cells.
   */
  public static void checkReinstatement(
      long baseVersion, RuleEdit edit, Configuration configuration, long through) {
    if (!edit.reinstatedCorridors().isEmpty()
        && (baseVersion > configuration.getVersion()
            || configuration.listVersions().stream()
                .anyMatch(version ->
                    version.edit() instanceof LayoutEdit
                        && through <= version.position() + LayoutEdit.HANDOVER_DELAY))) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE,
          "a layout change may be switching, so no corridor can be reinstated now");
    }
  }

  private static List<String> listExtendedNames(Airspace current, Airspace successor) {
    return CorridorAdditions.listNewCorridors(current, successor.getConfig().corridorNetworks())
        .stream()
        .flatMap(network -> network.corridors().stream())
        .map(AirspaceConfig.Corridor::name)
        .filter(current::hasCorridor)
        .toList();
  }

  /** Returns the first slot from {@code startSlot} from which {@code corridor} stays retired. */
  private static long findLastingRetirement(AirspaceRules rules, String corridor, long startSlot) {
    long retiredSlot = startSlot;
    for (long slot = startSlot;
        slot != AirspaceRules.LATEST;
        slot = rules.findNextStartSlot(slot)) {
      if (!rules.isRetired(corridor, slot, AirspaceRules.LATEST)) {
        retiredSlot = rules.findNextStartSlot(slot);
      }
    }
    return retiredSlot;
  }
}
