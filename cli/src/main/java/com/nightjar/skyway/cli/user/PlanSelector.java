package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.ZoneSync;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.cli.UsageException;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.References;
import com.nightjar.skyway.model.RequestException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that name plans, by id or by label. Add it as a picocli mixin. */
final class PlanSelector {
  @Parameters(arity = "0..*", paramLabel = "ID", description = "Plan ids.")
  private List<String> ids = new ArrayList<>();

  @Option(
      names = "--reference",
      paramLabel = "TEXT",
      description = "Selects the plans with this reference.")
  private @Nullable String reference;

  @Option(
      names = "--operator",
      paramLabel = "NAME",
      description = "The operator of --reference. Default: the token's subject.")
  private @Nullable String operator;

  String formatArguments(ConnectionOptions connection) {
    return Arrays.asList(
            ids, reference, operator != null ? operator : connection.findTokenSubject())
        .toString();
  }

  boolean isByReference() {
    return reference != null;
  }

  /** Returns the one active flight that the arguments name, or raises {@link RequestException}. */
  PlanAnswer readActiveFlight(SkywayClient client, ConnectionOptions connection) {
    return selectActiveFlight(readPlans(client, connection));
  }

  static boolean isActiveFlight(PlanAnswer answer) {
    return answer.status() == PlanStatus.ADMITTED
        && answer.replacedBy() == null
        && !Objects.requireNonNull(answer.plan()).reservations().isEmpty();
  }

  static PlanAnswer selectActiveFlight(List<PlanAnswer> plans) {
    List<PlanAnswer> flights = plans.stream().filter(PlanSelector::isActiveFlight).toList();
    if (flights.size() != 1) {
      PlanId current = plans.getLast().current();
      throw RequestException.createInvalid(
          "the arguments name the active flights %s, expected one%s",
          flights.stream().map(PlanAnswer::id).toList(),
          current == null ? "" : "; the current plan is " + current);
    }
    return flights.getFirst();
  }

  /** Returns the one decided plan that the arguments name, or raises {@link RequestException}. */
  PlanAnswer readOnePlan(SkywayClient client, ConnectionOptions connection) {
    List<PlanAnswer> plans =
        readPlans(client, connection).stream().filter(answer -> answer.plan() != null).toList();
    if (plans.size() != 1) {
      throw RequestException.createInvalid(
          "the arguments name %d decided plans, expected one", plans.size());
    }
    return plans.getFirst();
  }

  /** Returns at least one plan, or raises {@link RequestException}. */
  List<PlanAnswer> readPlans(SkywayClient client, ConnectionOptions connection) {
    List<PlanId> statedIds = parseIds();
    if (reference == null) {
      return statedIds.stream().map(client::readPlan).toList();
    }
    String owner = getOwner(connection);
    List<ListedPlan> plans = client.findPlans(owner, reference);
    if (plans.isEmpty()) {
      boolean hasArchive = client.listRetainedHistory(null, 1).archivedThrough() != null;
      throw new RequestException(
          ErrorCode.NOT_FOUND,
          "operator \"%s\" has no plan with reference \"%s\"%s"
              .formatted(owner, reference, hasArchive ? ", unless it is in the archive" : ""));
    }
    return plans.stream().map(plan -> client.readPlan(plan.id())).toList();
  }

  /**
   * Returns the stated ids, or the active closures with the reference and their parts. Between two
   * activations of a zone, those are its last ones.
   */
  List<PlanId> listClosureIds(SkywayClient client, ConnectionOptions connection) {
    List<PlanId> statedIds = parseIds();
    if (reference == null) {
      return statedIds;
    }
    String owner = getOwner(connection);
    List<PlanId> closureIds =
        findClosures(client, owner, reference).stream().map(ListedPlan::id).toList();
    if (closureIds.isEmpty()) {
      throw new RequestException(
          ErrorCode.NOT_FOUND,
          "operator \"%s\" has no active closure with reference \"%s\""
              .formatted(owner, reference));
    }
    return closureIds;
  }

  /**
   * Like {@link #readPlans}, but the reference of a zone names all its unreplaced parts, or else
   * those that were replaced last.
   */
  List<PlanAnswer> readPlansOrParts(SkywayClient client, ConnectionOptions connection) {
    if (!parseIds().isEmpty()
        || reference == null
        || !reference.startsWith(ZoneSync.REFERENCE_PREFIX)) {
      return readPlans(client, connection);
    }
    String owner = getOwner(connection);
    List<ListedPlan> unreplaced = findClosures(client, owner, reference);
    List<ListedPlan> parts =
        unreplaced.isEmpty()
            ? ZoneClosures.listLastReplacedParts(client, owner, reference)
            : unreplaced;
    if (parts.stream().allMatch(part -> part.reference().equals(reference))) {
      return readPlans(client, connection);
    }
    List<PlanAnswer> answers = parts.stream().map(part -> client.readPlan(part.id())).toList();
    if (unreplaced.isEmpty() && answers.getFirst().current() instanceof PlanId current) {
      throw new RequestException(
          ErrorCode.NOT_FOUND,
          "the zone \"%s\" has another reference now; see its plan %s"
              .formatted(reference, current));
    }
    return answers;
  }

  /** Returns the closures that {@link #listClosureIds} selects by {@code reference}. */
  static List<ListedPlan> findClosures(SkywayClient client, String owner, String reference) {
    List<ListedPlan> closuresInForce = new ArrayList<>();
    long nowNanos = Instant.EPOCH.until(client.readServiceTime()).toNanos();
    Map<String, ListedPlan> endedByReference = new LinkedHashMap<>();
    String after = null;
    do {
      ListingAnswer page = client.listUnreplacedPlans(owner, reference, after);
      for (ListedPlan listed : page.plans()) {
        if (!reference.equals(listed.reference())
            && !reference.equals(References.removePartNumber(listed.reference()))) {
          continue;
        }
        List<Constraint.CellConstraint> closures =
            Closures.listClosures(Objects.requireNonNull(listed.plan()));
        if (closures.stream()
            .anyMatch(closure ->
                client.getAirspace().alignWindow(closure.window()).endNanos() > nowNanos)) {
          closuresInForce.add(listed);
        } else if (closures.isEmpty()) {
          endedByReference.clear();
        } else {
          endedByReference.put(listed.reference(), listed);
        }
      }
      after = page.nextAfter();
    } while (after != null);
    return closuresInForce.isEmpty() && reference.startsWith(ZoneSync.REFERENCE_PREFIX)
        ? List.copyOf(endedByReference.values())
        : closuresInForce;
  }

  private List<PlanId> parseIds() {
    if (ids.isEmpty() == (reference == null)) {
      throw new UsageException("expected either plan ids or --reference");
    }
    return ids.stream().map(UsageException::parseId).distinct().toList();
  }

  private String getOwner(ConnectionOptions connection) {
    String owner = operator != null ? operator : connection.findTokenSubject();
    if (owner == null) {
      throw new UsageException("--reference needs --operator or a token");
    }
    return owner;
  }
}
