package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.replica.status.StatusRegistry;
import org.junit.jupiter.api.Test;

/** A node whose sockets are full of retries tells the nodes whose refusals cause them. */
final class RetryReportScheduleTest {
  private final ScriptedCluster script = new ScriptedCluster(3, 1);

  @Test
  void peerKnowsOfBacklogUntilItEnds() {
    exchangeBacklog(0, /* hasBacklog= */ true);
    script.loop.runFor(SECOND_MICROS);
    assertThat(exchangeBacklog(2, /* hasBacklog= */ false)).isTrue();

    exchangeBacklog(0, /* hasBacklog= */ false);
    script.loop.runFor(SECOND_MICROS);
    assertThat(exchangeBacklog(2, /* hasBacklog= */ false)).isFalse();
  }

  private boolean exchangeBacklog(int nodeIndex, boolean hasBacklog) {
    StatusRegistry registry = script.cluster.getNodes().get(nodeIndex).getProcess().getRegistry();
    return registry
        .getLoads()
        .getRetryBacklog()
        .exchangeBacklog(hasBacklog, registry.getMonotonicMicros());
  }
}
