package com.nightjar.skyway.server.configuration;

import com.nightjar.skyway.api.AirspaceJson;
import com.nightjar.skyway.api.AppliedSet;
import com.nightjar.skyway.api.ConfigurationAnswer;
import com.nightjar.skyway.api.ViolationsAnswer;
import com.nightjar.skyway.membership.CorridorExtensions;
import com.nightjar.skyway.membership.HandoverCheck;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceRules;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.ConfigurationEdit;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.HandoverAnnouncement;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.OperatorSettings;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.TokenIssuers;
import com.nightjar.skyway.model.TokenKeySet;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.request.Workers;
import com.nightjar.skyway.server.security.ApiSecurity;
import com.nightjar.skyway.server.security.Caller;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Reads the replicated configuration, and the airspace that follows from it. It is thread-safe. */
public final class ConfigurationService {
  private static final long POLL_INTERVAL_MILLIS = 10;
  private static final int MAX_POLL_COUNT = 300;

  /**
   * The lag of 1.5 s at which a partition stops proposing, plus an allowance for its clock. Slow
   * disks extend it.
   */
  private static final long ENFORCEMENT_MILLIS = 2000;

  private record IndexedRules(long version, AirspaceRules rules) {}

  /** The airspace file of the slots that precede {@code endSlot} with equal rules. */
  private record AirspaceFile(AirspaceRules rules, long endSlot, ByteBuffer json) {}

  private final LayoutService layouts;
  private final ReplicaService replica;
  private final ReplicaCalls calls;
  private final Workers workers;
  private final @Nullable ApiSecurity security;
  private volatile IndexedRules indexedRules;
  private volatile @Nullable AirspaceFile currentFile;

  public ConfigurationService(
      LayoutService layouts,
      @Nullable ApiSecurity security,
      ReplicaService replica,
      ReplicaCalls calls,
      Workers workers) {
    this.layouts = layouts;
    this.security = security;
    this.replica = replica;
    this.calls = calls;
    this.workers = workers;
    indexedRules = new IndexedRules(0, new AirspaceRules(layouts.getAirspace(), List.of()));
  }

  /** A caller without further rights sees the rule changes and its own settings. */
  public CompletableFuture<ConfigurationAnswer> getConfiguration(
      RequestContext context, HistorySelection selection) {
    Caller caller = context.caller();
    return awaitRequest(context)
        .thenApplyAsync(
            through -> {
              Configuration configuration = replica.getConfiguration().truncateAt(through);
              return new ConfigurationAnswer(
                  configuration.getVersion(),
                  configuration.getSettingsByOperator().values().stream()
                      .filter(settings ->
                          caller.mayReadConfiguration()
                              || settings.operator().equals(caller.operator()))
                      .toList(),
                  getRules().listRetiredCorridors(getCurrentSlot(), through + 1),
                  selection.selectEntries(
                      configuration.listVersions().stream()
                          .filter(version ->
                              caller.mayReadConfiguration() || version.edit() instanceof RuleEdit)
                          .toList()),
                  AppliedSet.of(through));
            },
            workers.getExecutor(context));
  }

  /**
   * Returns the airspace file with the capacities at {@code timeNanos}, or else of the present
   * slot.
   */
  public CompletableFuture<byte[]> formatAirspaceAt(
      RequestContext context, @Nullable Long timeNanos) {
    return awaitRequest(context)
        .thenApplyAsync(
            _ ->
                formatSlotAirspace(
                    timeNanos == null
                        ? getCurrentSlot()
                        : layouts
                            .getAirspace()
                            .getStartSlot(TimeUnit.NANOSECONDS.toSeconds(timeNanos))),
            workers.getExecutor(context));
  }

  /** Returns the airspace file as it is once all changes through {@code version} have started. */
  public CompletableFuture<byte[]> formatAirspace(RequestContext context, long version) {
    return awaitRequest(context)
        .thenApplyAsync(
            _ -> {
              List<Configuration.Version> versions = replica.getConfiguration().listVersions();
              PlanValidator.requireRange("version", version, 0, versions.size());
              long position =
                  version == 0 ? Positions.ORIGIN : versions.get((int) version - 1).position();
              return AirspaceJson.formatAirspace(
                  getRules().createConfig(AirspaceRules.LATEST, position + 1));
            },
            workers.getExecutor(context));
  }

  /** Returns the cells around {@code center} with their present capacities. */
  public GridAnswer createGrid(String center, long ringCount) {
    return GridAnswer.create(center, ringCount, getRules(), getCurrentSlot());
  }

  /** Lists the active plans that the rule change in {@code plan} conflicts with. */
  public CompletableFuture<ViolationsAnswer> listViolations(RequestContext context, Plan plan) {
    PlanValidator.validatePlan(plan, layouts.getAirspace());
    context.caller().authorizeFiling(plan);
    if (plan.options().change() == null || !(plan.options().change().edit() instanceof RuleEdit)) {
      throw RequestException.createInvalid("the plan has no change.airspace, expected one");
    }
    return calls
        .runQuery(context, new Query.Violations(PlanCodec.encodePlan(plan, layouts.getAirspace())))
        .thenApply(result -> {
          context.requireCurrent(result.isStale());
          return ViolationsAnswer.of(result.value(), layouts.getAirspace(), result.through());
        });
  }

  /**
   * While positions lag, a downtime looks like fast clocks, so it is unknown whether the conflicts
   * of a rule change without a start have ended. Such a new change gets no verdict.
   */
  public CompletableFuture<?> requireKnownStart(
      RequestContext context, Plan plan, PlanId id, RuleEdit edit) {
    if (edit.start() != null || !calls.hasClockLag()) {
      return CompletableFuture.allOf();
    }
    return listViolations(context, plan)
        .thenAcceptBoth(
            calls.readDecidedPlans(context, List.of(id), ReadBound.NONE),
            (violations, saved) -> {
              if (saved.isEmpty() && !violations.ids().isEmpty()) {
                throw new RequestException(
                    ErrorCode.UNAVAILABLE,
                    "the change conflicts with plans that may have ended, since positions lag after a downtime; run 'skyway cluster confirm-time', or give the change a start");
              }
            });
  }

  /**
   * Yields {@code result} once no node that has missed an admitted {@code edit} still proposes
   * plans.
   */
  public CompletableFuture<Acknowledgement> awaitEnforcement(
      RequestContext context, ConfigurationEdit edit, Acknowledgement result, long waitMillis) {
    String operator = edit instanceof OperatorSettings settings ? settings.operator() : "";
    if (!Verdict.ADMITTED.equals(result.verdict()) || !edit.mayWithdrawAccess(operator)) {
      return CompletableFuture.completedFuture(result);
    }
    long ageMillis =
        TimeUnit.MICROSECONDS.toMillis(
            Positions.getMicros(replica.getConfigurationThrough())
                - Positions.getMicros(result.position()));
    long delayMillis =
        Math.min(
            context.getRemainingMillis(waitMillis),
            ENFORCEMENT_MILLIS
                + replica.getStatus().replication().syncAllowanceMicros() / 1000
                - Math.max(0, ageMillis));
    return CompletableFuture.supplyAsync(
        () -> result,
        CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, context.executor()));
  }

  public boolean isSuspended(String operator) {
    return (replica.getConfiguration().findOperatorSettings(operator)
                instanceof OperatorSettings settings
            && settings.suspended())
        || layouts.getSuspensions().isSuspended(operator);
  }

  /**
   * Refuses an unusable change, and also in an insecure cluster a suspended operator's plan that
   * names no flight.
   */
  public void authorizeFiling(Caller caller, Plan plan) {
    if (plan.options().change() != null) {
      authorizeChange(caller, plan.options().change());
    } else if (isSuspended(plan.operator()) && !SuspensionCheck.namesFlight(plan)) {
      throw OperatorSettings.createSuspendedError(plan.operator());
    }
  }

  private void authorizeChange(Caller caller, ConfigurationChange change) {
    ConfigurationEdit edit = change.edit();
    if (edit instanceof RuleEdit ruleEdit) {
      CorridorExtensions.checkReinstatement(
          change.baseVersion(),
          ruleEdit,
          replica.getConfiguration(),
          replica.getConfigurationThrough());
      ChangeBudget.requireMemory(
          replica.getConfiguration(),
          change.baseVersion(),
          ruleEdit,
          Runtime.getRuntime().maxMemory());
    }
    if (edit instanceof LayoutEdit layoutEdit) {
      layouts.checkEdit(change.baseVersion(), layoutEdit);
    } else if (edit instanceof HandoverAnnouncement announcement) {
      Layout _ = HandoverCheck.requirePrepared(announcement.createHandover(), layouts.getLayouts());
    }
    if (edit instanceof OperatorSettings settings
        && settings.suspended()
        && settings.operator().equals(caller.operator())) {
      throw RequestException.createInvalid(
          "operator \"%s\" cannot suspend itself", settings.operator());
    }
    if (security != null) {
      security.validateChange(change, replica.getConfiguration());
    } else if (edit instanceof TokenKeySet
        || edit instanceof TokenIssuers
        || (edit instanceof OperatorSettings settings
            && (settings.tokensRevokedBefore() != null || settings.maxRequestRate() != null))) {
      throw RequestException.createInvalid("the change needs tokens, but the cluster is insecure");
    }
  }

  public long getVersion() {
    return replica.getConfiguration().getVersion();
  }

  /**
   * Yields whether this node knows a change of access that has overtaken {@code submission}. It
   * waits for one that {@code refusal} reports, because the home node may apply it first.
   */
  public CompletableFuture<Boolean> awaitAccessChange(
      Submission submission, RequestException refusal) {
    return pollUntil(
        () ->
            replica
                .getConfiguration()
                .mayWithdrawAccess(submission.operator(), submission.authorizedVersion()),
        Submission.isOutdatedError(refusal) ? MAX_POLL_COUNT : 0);
  }

  /** Completes once this node knows every change at or below {@code position}. */
  public CompletableFuture<Configuration> awaitConfiguration(long position) {
    return awaitPosition(position).thenApply(_ -> replica.getConfiguration());
  }

  /** Returns the rules of the latest version. After a change, it takes milliseconds once. */
  public AirspaceRules getRules() {
    Configuration configuration = replica.getConfiguration();
    IndexedRules indexed = indexedRules;
    Airspace airspace = layouts.getAirspace();
    if (indexed.version() < configuration.getVersion()
        || !indexed.rules().getAirspace().equals(airspace)) {
      indexed =
          new IndexedRules(
              configuration.getVersion(),
              indexed.rules().getAirspace().equals(airspace)
                  ? indexed.rules().withVersions(configuration.listVersions())
                  : new AirspaceRules(airspace, configuration.listVersions()));
      indexedRules = indexed;
    }
    return indexed.rules();
  }

  private byte[] formatSlotAirspace(long slot) {
    AirspaceRules rules = getRules();
    long endSlot = rules.findNextStartSlot(slot);
    AirspaceFile file = currentFile;
    if (file == null || !file.rules().equals(rules) || file.endSlot() != endSlot) {
      file =
          new AirspaceFile(
              rules,
              endSlot,
              ByteBuffer.wrap(
                  AirspaceJson.formatAirspace(
                      rules
                          .createConfig(slot, AirspaceRules.LATEST)
                          .withEarlierNoiseDefaults(List.of()))));
      currentFile = file;
    }
    return file.json().array();
  }

  /** A change starts in the slot of its position, which may be just ahead of this node's clock. */
  private long getCurrentSlot() {
    long micros =
        Math.max(
            replica.getServiceMicros(), Positions.getMicros(replica.getConfigurationThrough()));
    return layouts.getAirspace().getStartSlot(TimeUnit.MICROSECONDS.toSeconds(micros));
  }

  /** Only {@code consistency=latest} needs other nodes, so a recovering node still answers. */
  private CompletableFuture<Long> awaitRequest(RequestContext context) {
    ReadBound bound = context.getBound();
    return bound.mode() == ReadBound.Mode.LATEST
        ? calls
            .awaitPosition(context, PlanFilter.ALL, Positions.ORIGIN, bound)
            .thenCompose(result -> awaitPosition(result.through()))
        : awaitPosition(context.session());
  }

  private CompletableFuture<Long> awaitPosition(long position) {
    return pollUntil(() -> replica.getConfigurationThrough() >= position, MAX_POLL_COUNT)
        .thenApply(isKnown -> {
          if (!isKnown) {
            throw new RequestException(
                ErrorCode.UNAVAILABLE,
                "the node does not yet know the configuration at position "
                    + Positions.formatPosition(position));
          }
          return replica.getConfigurationThrough();
        });
  }

  /** Yields whether {@code condition} held within {@code remainingCount} further polls. */
  private static CompletableFuture<Boolean> pollUntil(
      BooleanSupplier condition, int remainingCount) {
    boolean isMet = condition.getAsBoolean();
    if (isMet || remainingCount == 0) {
      return CompletableFuture.completedFuture(isMet);
    }
    return new CompletableFuture<Integer>()
        .completeOnTimeout(remainingCount - 1, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
        .thenCompose(count -> pollUntil(condition, count));
  }
}
