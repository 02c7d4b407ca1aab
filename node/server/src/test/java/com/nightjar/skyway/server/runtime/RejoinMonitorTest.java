package com.nightjar.skyway.server.runtime;

import static com.nightjar.skyway.replication.ReplicationStatus.OwnerState.RECOVERING;
import static com.nightjar.skyway.replication.ReplicationStatus.OwnerState.UNKNOWN;
import static com.nightjar.skyway.replication.ReplicationStatus.OwnerState.VOTING;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.replication.ReplicationStatus.OwnerState;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class RejoinMonitorTest {
  private final RejoinMonitor monitor = new RejoinMonitor();

  @Test
  void waitsWhileASlowNodeFindsItsPeers() {
    assertThat(isBlocked(0, UNKNOWN, UNKNOWN, UNKNOWN, UNKNOWN, UNKNOWN)).isFalse();
    assertThat(isBlocked(6, UNKNOWN, UNKNOWN, UNKNOWN, UNKNOWN, UNKNOWN)).isFalse();
    assertThat(isBlocked(7, UNKNOWN, RECOVERING, VOTING, UNKNOWN, UNKNOWN)).isFalse();
    assertThat(isBlocked(11, UNKNOWN, RECOVERING, VOTING, VOTING, UNKNOWN)).isFalse();
    assertThat(isBlocked(15, UNKNOWN, RECOVERING, VOTING, VOTING, VOTING)).isFalse();
    assertThat(isBlocked(30, UNKNOWN, RECOVERING, VOTING, VOTING, VOTING)).isFalse();
  }

  @Test
  void reportsGroupWhoseAnsweringPeersStayTooFew() {
    assertThat(isBlocked(1, UNKNOWN, RECOVERING, VOTING, VOTING, UNKNOWN)).isFalse();
    assertThat(isBlocked(6, UNKNOWN, RECOVERING, VOTING, VOTING, UNKNOWN)).isTrue();
  }

  private boolean isBlocked(int seconds, OwnerState... states) {
    return monitor.isBlocked(List.of(states), TimeUnit.SECONDS.toNanos(seconds));
  }
}
