package com.nightjar.skyway.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.AirspaceJson;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import org.junit.jupiter.api.Test;

final class LayoutCacheTest {
  @Test
  void adoptsChangedCapacityWithoutLayoutChange() throws Exception {
    try (MockCluster cluster = new MockCluster();
        SkywayClient client = SkywayClient.connect(cluster.createConfig())) {
      cluster.airspace =
          AirspaceJson.parseAirspace("{\"default_capacity\": 9}".getBytes(StandardCharsets.UTF_8))
              .getConfig();

      Instant deadline = Instant.now().plusSeconds(40);
      while (client.getAirspace().getConfig().defaultCapacity() != 9
          && Instant.now().isBefore(deadline)) {
        Thread.sleep(100);
      }

      assertThat(client.getAirspace().getConfig().defaultCapacity()).isEqualTo(9);
    }
  }
}
