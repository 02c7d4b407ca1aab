package com.nightjar.skyway.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CellDemandTest {
  /** The engine and the serial rule share {@link CellDemand#findCore}, so it needs its own test. */
  @Test
  void findCoreEqualsPlainDeletionPass() {
    Random random = new Random(1);
    for (int trial = 0; trial < 5000; trial++) {
      CellDemand own = createDemand(random);
      List<CellDemand> demands =
          IntStream.range(0, random.nextInt(9)).mapToObj(_ -> createDemand(random)).toList();
      List<Integer> members = IntStream.range(0, demands.size()).boxed().toList();
      List<Integer> expected = new ArrayList<>(members);
      for (Integer member : members) {
        if (expected.stream()
            .filter(other -> !other.equals(member))
            .map(demands::get)
            .reduce(own, CellDemand::addDemand)
            .isViolated()) {
          expected.remove(member);
        }
      }

      assertThat(own.findCore(members, demands::get)).isEqualTo(expected);
    }
  }

  private static CellDemand createDemand(Random random) {
    CellDemand load = CellDemand.ofLoad(random.nextInt(4), random.nextBoolean());
    return random.nextInt(3) == 0 ? load.addDemand(CellDemand.ofCap(random.nextInt(8))) : load;
  }
}
