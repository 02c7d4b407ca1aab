package com.nightjar.skyway.cli.maintenance;

import static com.nightjar.skyway.cli.maintenance.TestCluster.createFlight;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Aircraft;
import com.nightjar.skyway.model.Amendment;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanAnnotations;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.maintenance.BackupFile;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Online backups and archives rebuild plans from a listing, and no digest covers annotations. */
@Timeout(300)
class PlanFidelityTest extends ArchiveFixture {
  @Test
  void onlineBackupAndArchiveKeepEveryOptionAndAnnotation() throws Exception {
    List<Plan> plans = new ArrayList<>();
    for (Plan plan : createPlans()) {
      plans.add(
          history
              .addPlan(66, PlanCodec.encodeSavedPlan(plan, history.getAirspace()))
              .plan()
              .decodePlan());
    }
    List<Plan.Options> options = plans.stream().map(Plan::options).toList();
    assertEveryComponentIsUsed(options, Plan.Options.DEFAULT);
    assertEveryComponentIsUsed(
        options.stream().map(Plan.Options::annotations).toList(), PlanAnnotations.NONE);
    BackupFile.writeFile(directory.resolve("annotated"), history);
    List<Plan> expected = readPlans(directory.resolve("annotated"));
    assertThat(expected).containsAll(plans);

    try (TestCluster _ = restoreCluster("source", "annotated", 1, 1)) {
      runOnSource(0, "backup", "--output=" + directory.resolve("online"));
      runArchive(0, 10);
    }

    assertThat(readPlans(directory.resolve("online"))).isEqualTo(expected);
    assertThat(readPlans(archive.resolve("plans-0000000000000000.archive"))).isEqualTo(expected);
  }

  private List<Plan> createPlans() throws ReflectiveOperationException {
    Plan flight = createFlight("annotated", 3, createWindow(60));
    FreezeExit exit = new FreezeExit(getCells(3).getCell(0), 1, createWindow(60).startNanos() + 7);
    Plan.Options options =
        new Plan.Options(
            RuleVersion.DEFAULT,
            exit,
            null,
            true,
            null,
            List.of(flown.getId()),
            3,
            new Amendment(
                exit.timeNanos(),
                -90L,
                null,
                true,
                List.of(new Reservation(getCells(3), 1, createWindow(0)))),
            createAnnotations(),
            new Aircraft("N123AB", "+1 555 0100"));
    RuleEdit edit = new RuleEdit(9L, List.of(), CellSet.of(), List.of(), List.of(), null);
    return List.of(
        new Plan(
            "acme",
            "annotated",
            2,
            0,
            true,
            flight.reservations(),
            List.of(),
            List.of(flown.getId(), boundary.getId()),
            options),
        new Plan(
            "acme",
            "version 1",
            1,
            60,
            false,
            flight.reservations(),
            List.of(),
            List.of(),
            new Plan.Options(RuleVersion.V1, null, null, false)),
        new Plan(
            "acme",
            "contingency",
            1,
            60,
            false,
            List.of(),
            List.of(new Constraint.Freeze(createWindow(60), getCells(3))),
            List.of(),
            new Plan.Options(RuleVersion.DEFAULT, null, flown.getId(), false)),
        createFlight("permits", 3, createWindow(60))
            .withEffects(
                List.of(),
                List.of(
                    new Constraint.Freeze(createWindow(60), getCells(4))
                        .withPermits(new Permits(List.of("bolt"), true))),
                List.of()),
        new ConfigurationChange(0, edit).toPlan("acme", "change"));
  }

  /** Fills the components by type, so that the test covers a new annotation. */
  private PlanAnnotations createAnnotations() throws ReflectiveOperationException {
    RecordComponent[] components = PlanAnnotations.class.getRecordComponents();
    return PlanAnnotations.class
        .getConstructor(
            Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new))
        .newInstance(Arrays.stream(components).map(this::createValue).toArray());
  }

  private Object createValue(RecordComponent component) {
    return switch (component.getGenericType().getTypeName().replaceAll("\\w+\\.", "")) {
      case "boolean", "Boolean" -> true;
      case "int", "Integer" -> 1;
      case "long", "Long" -> 1_000_000_000L + component.getName().length();
      case "PlanId" -> flown.getId();
      case "List<PlanId>" -> List.of(flown.getId(), boundary.getId());
      case "List<Window>" ->
          List.of(createWindow(60), Window.createOpenEnded(createWindow(59).startNanos() + 1));
      default -> throw new AssertionError("createValue has no case for " + component);
    };
  }

  private static <T extends Record> void assertEveryComponentIsUsed(List<T> samples, T defaults)
      throws ReflectiveOperationException {
    for (RecordComponent component : defaults.getClass().getRecordComponents()) {
      boolean isUsed = false;
      for (T sample : samples) {
        isUsed |=
            !Objects.equals(
                component.getAccessor().invoke(sample), component.getAccessor().invoke(defaults));
      }
      assertThat(isUsed).as("a plan of createPlans sets %s", component.getName()).isTrue();
    }
  }

  private static List<Plan> readPlans(Path file) throws IOException {
    List<Plan> plans = new ArrayList<>();
    new BackupFile(file).scanPlans(plan -> plans.add(plan.plan().decodePlan()));
    return plans;
  }
}
