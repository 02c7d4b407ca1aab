package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.replication.NarrowLinkTest.Bottleneck;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A member appends a payload that is large for its links, which are otherwise almost idle. */
class LargePayloadTest {
  private static final int PAYLOAD_BYTES = 950_000;

  private final SimulatedGroup group = SimulatedGroup.startGroup(3);
  private final SimulatedConnections connections = new SimulatedConnections(group);
  private final List<SimulatedEntry> entries = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"5, 50, 3000", "5, 5000, 3000", "10, 5000, 1500", "100, 50, 400"})
  void commitsBesideReportsAndWatermarks(int megabits, long queueMillis, long maxCommitMillis) {
    connections.maxQueueMicros = queueMillis * 1_000;
    limitLinks(Bottleneck.EACH_LINK, megabits);

    group.getMember(0).appendLargeEntry(PAYLOAD_BYTES, entries::add);
    verifyService(group.members, maxCommitMillis * 1_000);

    assertThat(entries).hasSize(1).allMatch(group.checker::isCommitted);
    assertThat(connections.frameBytes[0][1]).isLessThan(PAYLOAD_BYTES * 3 / 2);
    group.verifyConvergence();
  }

  @Test
  void measuresTheLinksAgainAfterIdleTime() {
    limitLinks(Bottleneck.EACH_LINK, 1_000);
    group.getMember(0).appendLargeEntry(PAYLOAD_BYTES, entries::add);
    group.runFor(SECOND_MICROS);
    limitLinks(Bottleneck.EACH_LINK, 5);

    group.getMember(0).appendLargeEntry(PAYLOAD_BYTES, entries::add);
    verifyService(group.members, 3 * SECOND_MICROS);

    assertThat(entries).hasSize(2).allMatch(group.checker::isCommitted);
  }

  @Test
  void keepsWindowOpenWhilePausesDelayEchoes() {
    group.readsFramesAtPolls = true;
    group.network.scaleDelays(0.1);
    limitLinks(Bottleneck.EACH_LINK, 1_000);

    group.getMember(0).appendLargeEntry(PAYLOAD_BYTES, entries::add);
    for (int step = 0; step < 40; step++) {
      group.getMember(step % 3).pauseProcess(50_000);
      group.runFor(40_000);
    }

    assertThat(entries).hasSize(1).allMatch(group.checker::isCommitted);
  }

  @Test
  void sendsConcurrentPayloadsInTurn() {
    connections.maxQueueMicros = Long.MAX_VALUE;
    limitLinks(Bottleneck.EACH_LINK, 10);

    for (int count = 0; count < 6; count++) {
      group.getMember(count % 2).appendLargeEntry(PAYLOAD_BYTES / 2, entries::add);
    }
    verifyService(group.members, 3 * SECOND_MICROS);

    assertThat(entries).hasSize(6).allMatch(group.checker::isCommitted);
  }

  @Test
  void sendsUrgentPayloadFirst() {
    connections.maxQueueMicros = Long.MAX_VALUE;
    limitLinks(Bottleneck.EACH_LINK, 5);
    group.getMember(0).appendLargeEntry(PAYLOAD_BYTES, _ -> {});
    group.runFor(200_000);

    group.getMember(0).appendLargeEntry(100_000, /* isUrgent= */ true, entries::add);
    verifyService(group.members, SECOND_MICROS);

    assertThat(entries).hasSize(1).allMatch(group.checker::isCommitted);
  }

  @Test
  void waitsForNoSlowMinority() {
    limitLinks(Bottleneck.FIRST_LINK, 1);

    group.getMember(0).appendLargeEntry(PAYLOAD_BYTES, entries::add);
    verifyService(List.of(group.getMember(0), group.getMember(2)), 3 * SECOND_MICROS / 2);

    assertThat(entries).hasSize(1).allMatch(group.checker::isCommitted);
    group.verifyConvergence();
  }

  /** Open bug: see docs/known-issues.md. A forwarded plan or another shard's part is not staged. */
  @Test
  void losesMajorityForPayloadThatIsNotStaged() {
    limitLinks(Bottleneck.EACH_LINK, 5);
    SimulatedMember member = group.getMember(0);

    member.appendEntry(0, PAYLOAD_BYTES);

    group.waitUntil(
        "the majority is lost",
        2 * SECOND_MICROS,
        () -> !member.replicator.getStatus().hasMajority());
  }

  @Test
  void fetchesEntryWhoseFragmentsAreLost() {
    group.network.connections = null;
    group.network.lossRate = 0.2;
    group.network.duplicationRate = 0.2;

    group.getMember(0).appendLargeEntry(PAYLOAD_BYTES, entries::add);
    group.waitUntil("the entry is appended", 10 * SECOND_MICROS, () -> !entries.isEmpty());
    group.network.healLinks();

    group.verifyConvergence();
    assertThat(entries).allMatch(group.checker::isCommitted);
  }

  private void limitLinks(Bottleneck bottleneck, int megabitsPerSecond) {
    group.appendIntervalMicros = 30_000;
    group.network.bottleneckIndex = bottleneck.createIndexFunction();
    group.network.bottleneckBytesPerSecond = megabitsPerSecond * 1_000_000L / Byte.SIZE;
    group.runFor(3 * SECOND_MICROS);
  }

  private void verifyService(List<SimulatedMember> observers, long durationMicros) {
    for (long micros = 0; micros < durationMicros; micros += 20_000) {
      assertThat(group.measureMaxLagMicros(observers, 20_000)).isLessThan(350_000);
      assertThat(observers).allMatch(member -> member.replicator.getStatus().hasMajority());
    }
  }
}
