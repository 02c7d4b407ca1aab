package com.nightjar.skyway.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Compares the interval operations with an enumeration of the triples. */
class ReservedIntervalsTest {
  private static final Airspace AIRSPACE = new Airspace(AirspaceConfig.DEFAULT);
  private static final List<Long> CELLS = Cells.H3.gridDisk(0x8926cb91287ffffL, 1);

  @Test
  void agreesWithEnumeratedTriples() {
    Random random = new Random(1);
    for (int trial = 0; trial < 5000; trial++) {
      List<Reservation> plan = createReservations(random, random.nextInt(1, 4));
      List<Reservation> held = createReservations(random, random.nextInt(40));
      Set<ReservedTriples.Triple> heldTriples = listTriples(held);
      assertThat(listTriples(ReservedIntervals.mergeReservations(held, AIRSPACE)))
          .isEqualTo(heldTriples);
      assertThat(ReservedIntervals.findFirstNewSlot(plan, held, AIRSPACE))
          .isEqualTo(
              listTriples(plan).stream()
                  .filter(triple -> !heldTriples.contains(triple))
                  .mapToLong(ReservedTriples.Triple::slot)
                  .min());
      assertThat(PlanSize.countTriples(held, AIRSPACE))
          .isBetween(heldTriples.size() / 2L, (long) heldTriples.size());
    }
  }

  private static List<Reservation> createReservations(Random random, int count) {
    return random
        .longs(count, 1000, 2500)
        .mapToObj(start ->
            new Reservation(
                CellSet.of(CELLS.get(random.nextInt(2)), CELLS.get(random.nextInt(2))),
                random.nextInt(1, 4),
                Window.ofSeconds(start, start + random.nextInt(1, 300))))
        .toList();
  }

  private static Set<ReservedTriples.Triple> listTriples(List<Reservation> reservations) {
    Set<ReservedTriples.Triple> triples = new HashSet<>();
    ReservedTriples.visitTriples(reservations, AIRSPACE, triples::add);
    return triples;
  }
}
