package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.FlightParts;
import com.nightjar.skyway.model.Plan;
import java.util.ArrayList;
import java.util.List;

/** Groups the parts of split flights. */
final class SplitFlight {
  private SplitFlight() {}

  /** Returns {@code plans} in order, with the parts of each split flight in one list. */
  static List<List<Plan>> groupParts(List<Plan> plans, Airspace airspace) {
    List<List<Plan>> groups = new ArrayList<>();
    for (Plan plan : plans) {
      if (groups.isEmpty()
          || !FlightParts.continuesFlight(groups.getLast().getLast(), plan, airspace)) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(plan);
    }
    return groups;
  }
}
