package com.nightjar.skyway.engine.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.agrona.collections.IntArrayList;
import org.junit.jupiter.api.Test;

class ConstraintIntervalsTest {
  /** Many constraints have one start, so that equal keys span several pages. */
  @Test
  void findsSameConstraintsAsPlainListUnderGrowthAndRemoval() {
    Random random = new Random(1);
    ConstraintIntervals intervals = new ConstraintIntervals();
    List<TileConstraint> constraints = new ArrayList<>();
    for (int handle = 0; handle < 3000; handle++) {
      long start = random.nextBoolean() ? 100 : random.nextInt(500);
      long end = start + 1 + random.nextInt(1 << random.nextInt(8));
      constraints.add(
          new TileConstraint(
              handle,
              0,
              Rule.NOISE,
              0,
              1 + random.nextInt(7),
              -1,
              start,
              end,
              0,
              null,
              null,
              Permits.NONE));
      intervals.addConstraint(constraints.getLast(), handle);
      while (constraints.size() > 1 && random.nextInt(10) < (handle / 1000 == 1 ? 7 : 2)) {
        TileConstraint removed = constraints.remove(random.nextInt(constraints.size()));
        intervals.removeConstraint(removed.startSlot(), removed.endSlot(), removed.handle());
      }
      long slot = random.nextInt(500);
      IntArrayList found = new IntArrayList();
      intervals.collectOverlapping(slot, slot + 3, 1, found);
      assertThat(found.stream().sorted().toList())
          .isEqualTo(
              constraints.stream()
                  .filter(other ->
                      other.startSlot() < slot + 3
                          && other.endSlot() > slot
                          && (other.mask() & 1) != 0)
                  .map(TileConstraint::handle)
                  .toList());
    }
  }
}
