package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.api.ZoneSync;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.cli.UsageException;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.References;
import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Changes whom closures bind. Each is replaced atomically, so it is never open in between. */
@Command(
    name = "permit",
    description = "Grants or revokes operators' permits to fly in your closures.")
public final class PermitCommand implements Callable<Integer> {
  private record Zone(String owner, String reference) {}

  @Option(
      names = "--grant",
      paramLabel = "OPERATOR",
      description = "Exempt this operator. Repeatable.")
  private List<String> grantedOperators = new ArrayList<>();

  @Option(
      names = "--revoke",
      paramLabel = "OPERATOR",
      description = "Bind this operator again. Repeatable.")
  private List<String> revokedOperators = new ArrayList<>();

  @Option(
      names = "--bind-emergencies",
      arity = "1",
      paramLabel = "true|false",
      description = "Whether emergencies need a permit too.")
  private @Nullable Boolean bindsEmergencies;

  @Mixin private PlanSelector selector;
  @Mixin private ConnectionOptions connection;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    if (grantedOperators.isEmpty() && revokedOperators.isEmpty() && bindsEmergencies == null) {
      throw new UsageException("expected --grant, --revoke or --bind-emergencies");
    }
    if (!Collections.disjoint(grantedOperators, revokedOperators)) {
      throw new UsageException("--grant and --revoke name the same operator");
    }
    int exitCode = CommandLine.ExitCode.OK;
    try (SkywayClient client = connection.openClient()) {
      List<PlanId> ids = selector.listClosureIds(client, connection);
      Collection<Plan> zones = revokedOperators.isEmpty() ? List.of() : readZones(client, ids);
      for (PlanId id : ids) {
        exitCode = Math.max(exitCode, changePermits(client, id, this::editPermits));
      }
      // A sync copies a permit to its zone's new parts, so a revocation has to reach them all.
      for (Plan zone : zones) {
        List<ListedPlan> parts = ZoneClosures.listParts(client, zone);
        for (ListedPlan part : parts) {
          if (exitCode == CommandLine.ExitCode.OK
              && (exemptsRevokedOperator(part)
                  || (mayAwaitGrant(part, parts) && !excludePendingGrant(client, part)))) {
            exitCode = changePermits(client, part.id(), this::revokePermits);
          }
        }
      }
    }
    return exitCode;
  }

  /** Returns one closure of each zone among {@code ids}. */
  private static Collection<Plan> readZones(SkywayClient client, List<PlanId> ids) {
    Map<Zone, Plan> closureByZone = new LinkedHashMap<>();
    for (PlanId id : ids) {
      PlanAnswer named = client.readPlan(id);
      PlanAnswer current = named.current() == null ? named : client.readPlan(named.current());
      if (current.plan() instanceof Plan plan
          && plan.reference().startsWith(ZoneSync.REFERENCE_PREFIX)) {
        closureByZone.putIfAbsent(
            new Zone(plan.operator(), References.removePartNumber(plan.reference())), plan);
      }
    }
    return closureByZone.values();
  }

  private boolean exemptsRevokedOperator(ListedPlan part) {
    return Objects.requireNonNull(part.plan()).constraints().stream()
        .map(Closures::getPermits)
        .anyMatch(permits -> !Collections.disjoint(permits.exemptOperators(), revokedOperators));
  }

  /** A running sync adds a part without exemptions, and then grants those that it has read. */
  private static boolean mayAwaitGrant(ListedPlan part, List<ListedPlan> parts) {
    return Objects.requireNonNull(part.plan()).replaces().isEmpty()
        && parts.size() > 1
        && parts.stream().filter(other -> other.reference().equals(part.reference())).count() == 1;
  }

  /** Replaces {@code part} by an equal plan. Returns false if the sync may have been first. */
  private static boolean excludePendingGrant(SkywayClient client, ListedPlan part) {
    Plan plan = Objects.requireNonNull(part.plan());
    Plan renewal = plan.withEffects(List.of(), plan.constraints(), List.of(part.id()));
    return client.submitPlan(renewal.withOptions(Plan.Options.DEFAULT)).status()
        == PlanStatus.ADMITTED;
  }

  /** Returns the exit code. */
  private int changePermits(SkywayClient client, PlanId id, UnaryOperator<Permits> edit) {
    SubmitAnswer answer = client.changePermits(id, edit);
    printResponse(client, answer);
    return Output.getExitCode(answer.status());
  }

  private Permits revokePermits(Permits permits) {
    return new Permits(
        permits.exemptOperators().stream()
            .filter(operator -> !revokedOperators.contains(operator))
            .toList(),
        permits.bindsEmergencies());
  }

  private Permits editPermits(Permits permits) {
    return new Permits(
        Stream.concat(revokePermits(permits).exemptOperators().stream(), grantedOperators.stream())
            .toList(),
        Objects.requireNonNullElse(bindsEmergencies, permits.bindsEmergencies()));
  }

  private void printResponse(SkywayClient client, SubmitAnswer answer) {
    List<String> lines =
        PlanText.describeVerdict(answer.id(), "", answer.status(), answer.conflict());
    boolean isAdmitted = answer.status() == PlanStatus.ADMITTED;
    if (!isAdmitted) {
      lines.add("  the permits may be unchanged; repeat the command");
    }
    output.printResponse(answer, lines);
    if (isAdmitted && !output.isJson()) {
      printContent(client, answer);
    }
  }

  /** The permits are in force, so a failed read fails the command only if a restore lost them. */
  private void printContent(SkywayClient client, SubmitAnswer answer) {
    try {
      if (client.readPlan(answer.id()).plan() instanceof Plan plan) {
        output.printResponse(answer, PlanText.describeContent(plan));
      }
    } catch (RequestException error) {
      if (error.getCode() == ErrorCode.HISTORY_LOST) {
        throw error;
      }
      output.printWarning("the permits are saved, but cannot be shown: " + error.getMessage());
    }
  }
}
