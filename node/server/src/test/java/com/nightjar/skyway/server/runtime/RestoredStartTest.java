package com.nightjar.skyway.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replication.RecoveryStatus;
import com.nightjar.skyway.replication.ReplicationStatus;
import com.nightjar.skyway.server.cluster.ClusterOrigin.LostRange;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.cluster.NodeDirectory;
import com.nightjar.skyway.server.cluster.StartPositions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that joins a restored group just after another node has founded it. */
final class RestoredStartTest {
  private static final long ORIGIN_POSITION = createPosition(100);
  private static final long LOST_SESSION = createPosition(500);
  private static final long LAUNCH_SECONDS = 1000;

  @Test
  void defersSessionBeforeItsLaunchUntilItKnowsTheStartPosition(@TempDir Path directory)
      throws IOException {
    RestoredStart start = joinGroup(directory, false);

    assertThatThrownBy(() -> checkSession(start, LOST_SESSION))
        .hasMessageContaining("whether a restore lost that position is unknown");
    assertThatCode(() -> checkSession(start, createPosition(LAUNCH_SECONDS + 1)))
        .doesNotThrowAnyException();

    start.addPositions(StartPositions.createForShard(0, createPosition(600)));

    assertThatThrownBy(() -> checkSession(start, LOST_SESSION))
        .hasMessageContaining("restored from a backup");
    assertThatCode(() -> checkSession(start, createPosition(700))).doesNotThrowAnyException();
  }

  @Test
  void acceptsSessionOnceItsPollsHaveFoundNoStartPosition(@TempDir Path directory)
      throws IOException {
    RestoredStart start = createStart(directory, false);
    beginVoting(start, /* expectsPosition= */ false);

    finishPolls(start);

    assertThatCode(() -> checkSession(start, LOST_SESSION)).doesNotThrowAnyException();
  }

  @Test
  void defersSessionBeforeItsFirstLaunchWhileTheFounderStaysDown(@TempDir Path directory)
      throws IOException {
    for (boolean hasStartedBefore : List.of(false, true)) {
      RestoredStart start = joinGroup(directory, hasStartedBefore);

      finishPolls(start);

      assertThatThrownBy(() -> checkSession(start, LOST_SESSION))
          .hasMessageContaining("whether a restore lost that position is unknown");
      assertThatCode(() -> checkSession(start, createPosition(LAUNCH_SECONDS + 1)))
          .doesNotThrowAnyException();
    }
  }

  /** Expects the known issue restore-with-slow-clock. */
  @Test
  void passesOnShortRangeWhileTheFounderStaysDown(@TempDir Path directory) throws IOException {
    assertThat(joinGroup(directory, false).getLineage(() -> true).lostRanges())
        .noneMatch(range -> range.containsPosition(LOST_SESSION));
  }

  @Test
  void defersSessionAfterRestartWhileNoPeerAnswers(@TempDir Path directory) throws IOException {
    RestoredStart start = joinGroup(directory, true);

    for (int count = 0; count < 100; count++) {
      assertThat(start.storePosition(/* isVoting= */ true, /* isAlone= */ false)).isTrue();
    }

    assertThatThrownBy(() -> checkSession(start, LOST_SESSION))
        .hasMessageContaining("whether a restore lost that position is unknown");
  }

  @Test
  void defersNoSessionAfterRestartIfTheFirstReleaseStoredNoPosition(@TempDir Path directory)
      throws IOException {
    RestoredStart start = createStart(directory, true);
    beginVoting(start, /* expectsPosition= */ false);

    assertThatCode(() -> checkSession(start, LOST_SESSION)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource({"RESTORED, EMPTY, true", "RESTORED, STARTED, false", "EMPTY, EMPTY, false"})
  void storesTimeThatAllMembersHaveConfirmedWithoutBeingFounder(
      RestoredStart.MemberState first,
      RestoredStart.MemberState second,
      boolean isStored,
      @TempDir Path directory)
      throws IOException {
    RestoredStart start = createStart(directory, false);
    start.recordMemberStates(System.nanoTime(), List.of(first, second), 2);
    beginVoting(start, /* expectsPosition= */ true);

    assertThat(
            new NodeDirectory(directory).readStartPositions().findLowestPosition() > LOST_SESSION)
        .isEqualTo(isStored);
  }

  @ParameterizedTest
  @CsvSource({"RESTORED, true", "EMPTY, false", "LOADING, false", "STARTED, false"})
  void storesTimeThatRestoredMajorityHasConfirmedBeforeBootstrap(
      RestoredStart.MemberState peerState, boolean isStored, @TempDir Path directory)
      throws IOException {
    RestoredStart start = createStart(directory, false);
    List<RestoredStart.MemberState> states = List.of(RestoredStart.MemberState.RESTORED, peerState);
    assertThat(start.recordMemberStates(System.nanoTime(), states, 3)).isFalse();
    beginVoting(start, /* expectsPosition= */ true);

    assertThat(
            new NodeDirectory(directory).readStartPositions().findLowestPosition() > LOST_SESSION)
        .isEqualTo(isStored);
  }

  private static void finishPolls(RestoredStart start) throws IOException {
    do {
      start.recordResponse("west-0", Positions.ORIGIN);
    } while (start.storePosition(/* isVoting= */ true, /* isAlone= */ false));
  }

  private static RestoredStart joinGroup(Path directory, boolean hasStartedBefore)
      throws IOException {
    RestoredStart start = createStart(directory, hasStartedBefore);
    beginVoting(start, /* expectsPosition= */ true);
    return start;
  }

  private static RestoredStart createStart(Path directory, boolean hasStartedBefore)
      throws IOException {
    Lineage lineage =
        new Lineage(new UUID(0, 1), List.of(new LostRange(createPosition(50), ORIGIN_POSITION)));
    return new RestoredStart(
        lineage, ORIGIN_POSITION, new NodeDirectory(directory), "east-0", hasStartedBefore);
  }

  private static void beginVoting(RestoredStart start, boolean expectsPosition) throws IOException {
    start.addOwnLaunch(
        () -> 0,
        new ReplicationStatus(
            true, true, 1, "", List.of(), RecoveryStatus.UNKNOWN, LAUNCH_SECONDS * 1_000_000, 0, 0),
        expectsPosition);
  }

  private static void checkSession(RestoredStart start, long session) {
    start.getLineage(() -> true).requireRetained("session", session);
  }

  private static long createPosition(long seconds) {
    return Positions.createPosition(seconds * 1_000_000, 0);
  }
}
