package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.DamagedZones;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Verdict;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Stands in for the lost changes of the configuration that precede a surviving one, because the
 * versions must be consecutive. A placeholder repeats the damaged zones, and so changes nothing.
 */
final class LostChanges {
  private static final String REFERENCE = "salvage: lost change";

  /** No node has this index, so no plan has a placeholder's position. */
  private static final int NODE_INDEX = Positions.MAX_NODE_COUNT - 1;

  private LostChanges() {}

  static boolean isPlaceholder(DecidedPlan plan) {
    return Positions.getNodeIndex(plan.position()) == NODE_INDEX;
  }

  /** Returns the admitted {@code changes}, which are in position order, with the placeholders. */
  static List<DecidedPlan> addPlaceholders(Collection<DecidedPlan> changes, Airspace airspace) {
    List<DecidedPlan> complete = new ArrayList<>();
    DamagedZones damage = DamagedZones.NONE;
    for (DecidedPlan change : changes) {
      Configuration.Version version = Configuration.Version.of(change);
      for (long baseVersion = complete.size(); baseVersion + 1 < version.number(); baseVersion++) {
        long micros = Positions.getMicros(change.position()) - (version.number() - baseVersion - 1);
        Plan plan =
            new ConfigurationChange(baseVersion, damage).toPlan(Salvage.OPERATOR, REFERENCE);
        EncodedPlan encoded = PlanCodec.encodePlan(plan, airspace);
        complete.add(
            new DecidedPlan(
                new EncodedPlan(encoded.id(), encoded.content(), change.plan().clockOffsetMicros()),
                Positions.createPosition(micros, NODE_INDEX),
                Verdict.ADMITTED,
                Evidence.EMPTY));
      }
      complete.add(change);
      if (version.edit() instanceof DamagedZones zones) {
        damage = zones.addZones(DamagedZones.NONE);
      }
    }
    return complete;
  }
}
