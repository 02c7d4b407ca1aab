package com.nightjar.skyway.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class SteeringTest {
  @Test
  void dividesTimeByTheSharesOfItsHeader() {
    Steering steering = Steering.parseHeader("17=20,4=5", 48);

    assertThat(steering.formatHeader()).isEqualTo("17=20,4=5");
    assertThat(
            LongStream.range(-200, 200)
                .mapToObj(millis -> steering.selectNode(3, millis * 1000))
                .collect(Collectors.groupingBy(node -> node, Collectors.counting())))
        .isEqualTo(Map.of(17, 80L, 4, 20L, 3, 300L));
  }

  @Test
  void skipsMalformedSharesAndUnknownNodes() {
    assertThat(Steering.parseHeader("48=10, x=3, 2=100, 99999999999=1, =, 5=7", 48).formatHeader())
        .isEqualTo("5=7");
  }
}
