package com.nightjar.skyway.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TermExtractorTest {
  private static final long DAY_SECONDS = 86_400;

  @Test
  void indexesZoneOnlyOnDaysOfItsOwnReservations() {
    long dallas = Cells.H3.latLngToCell(32.8, -96.8, 9);
    long boston = Cells.H3.latLngToCell(42.4, -71.1, 9);
    List<Reservation> reservations =
        List.of(
            new Reservation(CellSet.of(dallas, boston), 1, Window.ofSeconds(60, 120)),
            new Reservation(
                CellSet.of(dallas), 1, Window.ofSeconds(DAY_SECONDS - 60, DAY_SECONDS + 60)),
            new Reservation(
                CellSet.of(boston), 1, Window.ofSeconds(9 * DAY_SECONDS - 60, 9 * DAY_SECONDS)));
    Plan plan = new Plan("acme", "a", 1, 60, false, reservations, List.of(), List.of());
    Set<IndexTerm> expectedTerms = new HashSet<>(Set.of(IndexTerm.ofOperator("acme")));
    for (Reservation reservation : reservations) {
      expectedTerms.addAll(IndexTerm.listFlightTerms("acme", reservation.window()));
      for (int zone : Zones.listCellZones(reservation.cells())) {
        expectedTerms.addAll(IndexTerm.listFlightTerms(zone, reservation.window()));
      }
    }

    Set<Long> keys = new HashSet<>();
    new TermExtractor(_ -> 0, _ -> null, keys::add)
        .visitKeys(
            TestPlans.decidePlan(
                PlanCodec.encodePlan(plan, TestPlans.AIRSPACE), 1, Verdict.ADMITTED));

    assertThat(keys)
        .containsExactlyInAnyOrderElementsOf(expectedTerms.stream().map(IndexTerm::key).toList());
  }
}
