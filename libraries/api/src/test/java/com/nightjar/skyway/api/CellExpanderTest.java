package com.nightjar.skyway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Plan;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class CellExpanderTest {
  private static final String PARENT = Cells.H3.latLngToCellAddress(32, -97, 5);
  private static final String RESERVATION =
      """
      {"cells": ["%s"], "layers": [0], "start": "2027-01-06T18:00:00Z", "end": "2027-01-06T18:01:00Z"}
      """
          .formatted(PARENT);

  @Test
  void givesAParentAndItsChildrenOnePlanAndReportsOnlyTheExpansion() {
    List<Long> childCounts = new ArrayList<>();
    String children = String.join("\",\"", Cells.H3.cellToChildren(PARENT, 9));
    assertThat(
            CellExpander.observeExpansions(childCounts::add, () -> parsePlan(List.of(RESERVATION))))
        .isEqualTo(
            CellExpander.observeExpansions(
                childCounts::add, () -> parsePlan(List.of(RESERVATION.replace(PARENT, children)))));
    assertThat(childCounts).containsExactly(2401L);
  }

  @Test
  void boundsTheChildrenOfRepeatedParents() {
    assertThatThrownBy(() -> parsePlan(Collections.nCopies(5000, RESERVATION)))
        .hasMessageContainingAll("100842 cells", "limit of 100000");
  }

  private static Plan parsePlan(List<String> reservations) {
    String json =
        "{\"operator\": \"acme\", \"reference\": \"a\", \"reservations\": " + reservations + "}";
    return PlanReaderTest.READER.parsePlan(json.getBytes(StandardCharsets.UTF_8));
  }
}
