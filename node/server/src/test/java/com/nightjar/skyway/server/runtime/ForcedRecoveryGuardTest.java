package com.nightjar.skyway.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.replication.ForcedRecovery;
import com.nightjar.skyway.server.runtime.ForcedRecoveryGuard.State;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A disk of the forced recovery of epoch 1 at time 20, in a group of three. */
final class ForcedRecoveryGuardTest {
  private static final UUID LAYOUT_ID = new UUID(1, 1);

  @TempDir private Path directory;

  @Test
  void waitsForMajorityWithoutConflictAndRemembersIt() throws IOException {
    State equal = new State(LAYOUT_ID, 1, 20, false);

    assertThat(confirmState()).isFalse();
    assertThat(confirmState(equal, new State(LAYOUT_ID, 1, 10, false))).isFalse();
    assertThat(confirmState(equal)).isTrue();

    assertThat(openGuard().getState()).isEqualTo(new State(LAYOUT_ID, 1, 20, true));
  }

  @Test
  void refusesDiskBesideLaterOrConfirmedRecovery() {
    for (State other :
        List.of(new State(LAYOUT_ID, 1, 30, false), new State(LAYOUT_ID, 1, 10, true))) {
      assertThatThrownBy(() -> confirmState(other)).hasMessageContaining("another recovery");
    }
  }

  @Test
  void leavesOtherEpochsAndGenerationsToTheirOwnChecks() throws IOException {
    assertThat(
            confirmState(new State(LAYOUT_ID, 2, 30, true), new State(new UUID(2, 2), 1, 30, true)))
        .isTrue();
  }

  /** Expects the known issue forced-recoveries-share-an-epoch. */
  @Test
  void acceptsDiskBesidePeersWhoseRecordRelease040HasDropped() throws IOException {
    assertThat(confirmState(State.NONE, State.NONE)).isTrue();
  }

  private boolean confirmState(State... peerStates) throws IOException {
    return openGuard().confirmState(List.of(peerStates), 3);
  }

  private ForcedRecoveryGuard openGuard() throws IOException {
    ForcedRecoveryGuard guard = new ForcedRecoveryGuard(directory);
    guard.recordRecovery(LAYOUT_ID, new ForcedRecovery(1, 20, 0));
    return guard;
  }
}
