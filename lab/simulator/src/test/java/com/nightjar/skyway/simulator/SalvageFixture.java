package com.nightjar.skyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.replica.Acknowledgement;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;

/** Scripts a simulated cluster up to a disaster. A flight of 3 units fills a cell. */
abstract class SalvageFixture {
  static final long CHECKPOINT_MICROS = 6 * ScriptedCluster.SECOND_MICROS;

  @TempDir Path directory;

  @SuppressWarnings("NullAway.Init") // Each test calls startCluster first.
  ScriptedCluster script;

  void startCluster(int regionCount, int shardCount) {
    script = new ScriptedCluster(regionCount, shardCount);
    script.connectShards();
  }

  Disaster createDisaster() throws IOException, GeneralSecurityException {
    return new Disaster(script.simulator, directory);
  }

  /** Leaves all of shard 0, and of shard 1 only {@code survivor}. */
  Disaster loseShardOne(DiskImage survivor) throws IOException, GeneralSecurityException {
    return createDisaster()
        .addSurvivor(survivor)
        .addSurvivors(script.cluster.getGeneration().listGroup(0));
  }

  /**
   * Kills a node once its log has all earlier commits, and waits until its group decides without
   * it.
   */
  DiskImage stopNode(int shard, int region) {
    script.loop.runFor(ScriptedCluster.SECOND_MICROS);
    script.getNode(shard, region).crashNode();
    script.loop.runFor(2 * ScriptedCluster.SECOND_MICROS);
    return captureDisk(shard, region);
  }

  DiskImage captureDisk(int shard, int region) {
    return DiskImage.capture(script.cluster, script.getNode(shard, region).getMachine());
  }

  Acknowledgement submitPlan(Plan plan, Status expectedStatus) {
    Acknowledgement answer =
        script.submitPlan(
            script.getNode(0, script.cluster.getTopology().regions().size() - 1), plan);
    assertThat(answer.verdict()).extracting(Verdict::status).isEqualTo(expectedStatus);
    return answer;
  }

  Acknowledgement admitPlan(Plan plan) {
    return submitPlan(plan, Status.ADMITTED);
  }

  /**
   * Returns a flight that fills one cell of each of {@code shards}, {@code slotOffset} slots after
   * the usual window.
   */
  Plan createFullFlight(int slotOffset, int... shards) {
    return script.createPlan(
        3,
        List.of(
            new Reservation(
                getCells(shards),
                1,
                ScriptedCluster.WINDOW.shiftWindow(TimeUnit.MINUTES.toNanos(slotOffset)))),
        List.of());
  }

  Plan createConstraint(Constraint constraint) {
    return script
        .createPlan(1, List.of(), List.of())
        .withEffects(List.of(), List.of(constraint), List.of());
  }

  static Plan addTarget(Plan plan, Acknowledgement... targets) {
    return plan.withEffects(
        plan.reservations(),
        plan.constraints(),
        Stream.of(targets).map(Acknowledgement::id).toList());
  }

  CellSet getCells(int... shards) {
    return CellSet.of(IntStream.of(shards).mapToLong(script::getCell).toArray());
  }
}
