package com.nightjar.skyway.engine;

import static com.nightjar.skyway.engine.ScriptedShard.CELL;
import static com.nightjar.skyway.engine.ScriptedShard.WINDOW;
import static com.nightjar.skyway.engine.ScriptedShard.createConstraints;
import static com.nightjar.skyway.engine.ScriptedShard.createFlight;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.model.Status;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An evaluation keeps no copy of the constraints, so it fits a heap that the index half fills. */
class SmallHeapTest {
  private static final long FIRST_LAYER_OF_EACH_BAND = 0x1111_1111_1111_1111L;

  @ParameterizedTest
  @ValueSource(strings = {"bands", "exit"})
  void decidesFlightUnderFreezesThatFillIndex(String scenario) throws Exception {
    runScenario(scenario);
  }

  @Test
  void admitsManyLargeCapacityChanges() throws Exception {
    runScenario("changes");
  }

  private void runScenario(String scenario) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of(
            "-Xmx160m",
            "-cp",
            System.getProperty("java.class.path"),
            getClass().getName(),
            scenario));

    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  private static void submitChanges(ScriptedShard shard) {
    CellSet cells =
        CellSet.of(Cells.H3.gridDisk(CELL, 126).stream().mapToLong(Long::longValue).toArray());
    for (int version = 0; version < 100; version++) {
      var capacities = List.of(new AirspaceConfig.Capacity(cells, 5 + version));
      RuleEdit edit = new RuleEdit(null, capacities, CellSet.of(), List.of(), List.of(), null);
      Attempt change =
          shard.submitPlan(version, new ConfigurationChange(version, edit).toPlan("faa", "hub"));
      assertThat(shard.findStatus(change)).isEqualTo(Status.ADMITTED);
    }
  }

  public static void main(String[] arguments) {
    ScriptedShard shard = ScriptedShard.createWithLayerCount(64);
    if (arguments[0].equals("changes")) {
      submitChanges(shard);
      return;
    }
    CellSet cells = CellSet.of(ScriptedShard.createScatteredCells(600, 1));
    Attempt target = shard.submitPlan(0, createFlight("target", 1, CELL));
    IntStream.rangeClosed(1, 1200)
        .forEach(index ->
            shard.submitPlan(
                index,
                createConstraints("closure " + index, new Constraint.Freeze(WINDOW, cells))));
    boolean hasExit = arguments[0].equals("exit");
    Reservation reservation =
        new Reservation(cells, hasExit ? 1 : FIRST_LAYER_OF_EACH_BAND, WINDOW);
    FreezeExit exit = hasExit ? new FreezeExit(CELL, 0, WINDOW.startNanos()) : null;
    Plan amendment =
        createFlight("amendment", 1, CELL)
            .withEffects(List.of(reservation), List.of(), ScriptedShard.listIds(target))
            .withOptions(new Plan.Options(RuleVersion.DEFAULT, exit, null, false));

    assertThat(shard.getConflict(shard.submitPlan(2000, amendment)).rule()).isEqualTo(Rule.FREEZE);
  }
}
