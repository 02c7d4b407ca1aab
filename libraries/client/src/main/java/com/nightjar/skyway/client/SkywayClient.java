package com.nightjar.skyway.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.AlternativesAnswer;
import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.CheckAnswer;
import com.nightjar.skyway.api.ClearanceAnswer;
import com.nightjar.skyway.api.ClosureAnswer;
import com.nightjar.skyway.api.ClusterAnswer;
import com.nightjar.skyway.api.ConfigurationAnswer;
import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.api.FlightAnswer;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.OccupancyAnswer;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanWriter;
import com.nightjar.skyway.api.RecoveryAnswer;
import com.nightjar.skyway.api.RecoveryStatement;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.ReviewAnswer;
import com.nightjar.skyway.api.Rfc3339;
import com.nightjar.skyway.api.StateAnswer;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.api.ViolationsAnswer;
import com.nightjar.skyway.api.ZoneSync;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AmendRequest;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PublishedZone;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Window;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A session with a cluster. It is thread-safe, and its reads reflect its acknowledged plans.
 *
 * <p>A request goes to the node of its shard in the home region, and after a failure to the next
 * nearest region. Every failure is a {@link RequestException}, apart from {@link
 * InactivePlanException}. A submission that fails with {@link ErrorCode#OUTCOME_UNKNOWN} may have
 * been saved and can be repeated; with any other code it was not saved.
 */
public final class SkywayClient implements AutoCloseable {
  private final ClientConfig config;
  private final HttpTransport transport;
  private final RequestSender sender;
  private final LayoutCache layout;
  private final Session session;
  private final ClusterCaller caller;
  private final PlanSubmitter submitter;
  private final PageReader listings;
  private final NodeCaller nodes;
  private final ServiceClock clock;

  private SkywayClient(ClientConfig config, HttpTransport transport) {
    this.config = config;
    this.transport = transport;
    sender = new RequestSender(config, transport, System::nanoTime);
    layout = new LayoutCache(config, sender);
    LayoutCache.View view = layout.getView();
    session =
        new Session(
            config.sessionFile() == null
                ? null
                : new SessionFile(config.sessionFile(), view.cluster().resolveSessionKey()));
    sender.setLostTokenHandler(session::discardToken);
    caller = new ClusterCaller(config, sender, layout, session);
    submitter = new PlanSubmitter(config, caller, session);
    listings = new PageReader(caller, session);
    clock = new ServiceClock(sender, layout);
    nodes = new NodeCaller(config, transport, view.cluster().node(), view.origin());
  }

  /** Reads the topology and the airspace. It fails at once if no endpoint answers. */
  public static SkywayClient connect(ClientConfig config) {
    HttpTransport transport = new HttpTransport(config);
    try {
      return new SkywayClient(config, transport);
    } catch (RuntimeException error) {
      transport.close();
      throw error;
    }
  }

  public Airspace getAirspace() {
    return layout.getView().airspace();
  }

  public ClusterAnswer getCluster() {
    return layout.getView().cluster();
  }

  /** Returns the time by which the cluster judges windows, whatever this machine's clock shows. */
  public Instant readServiceTime() {
    return clock.readTime();
  }

  public Session getSession() {
    return session;
  }

  /** Validates {@code plan} and returns the id that the cluster gives it. */
  public PlanId computePlanId(Plan plan) {
    return caller.computePlanId(plan);
  }

  /**
   * Saves a plan and returns its verdict, or the status pending if the timeout ends first.
   *
   * @throws InactivePlanException if the same plan was admitted earlier and has been replaced since
   */
  public SubmitAnswer submitPlan(Plan plan) {
    return submitter.submitPlan(plan);
  }

  /**
   * Starts {@link #submitPlan}. It blocks while {@link ClientConfig#maxInFlightCount} submissions
   * to the plan's shard are unfinished, which slows a producer to the rate of the cluster.
   * Cancelling the future does not stop the submission.
   */
  public CompletableFuture<SubmitAnswer> submitPlanAsync(Plan plan) {
    return submitter.submitPlanAsync(plan);
  }

  /**
   * Like {@link #submitPlan}, but files a new flight at the shortest delay that fits. The answer
   * has the plan with its final times. It is never pending: without a verdict by the timeout, the
   * call fails with {@link ErrorCode#OUTCOME_UNKNOWN}.
   */
  public FlightAnswer submitFlight(Plan flight, Duration maxDelay) {
    return submitter.submitFlight(flight, maxDelay);
  }

  /**
   * Files any number of flights in as few requests as hold them. Each returned future is complete,
   * with what {@link #submitFlight} would return or throw for that flight. The timeout restarts
   * after each request whose flights all got a verdict or a final refusal.
   */
  public List<CompletableFuture<FlightAnswer>> submitFlights(
      List<Plan> flights, Duration maxDelay) {
    return submitter.submitFlights(flights, maxDelay);
  }

  /**
   * Files a plan with one freeze, or extends the equal one of an earlier call, and returns the
   * closure's plan. That is inactive only if it was cancelled during this call.
   */
  public PlanAnswer closeArea(Plan closure) {
    // A cached time may precede this client's own reopening, which would then undo the call.
    long deadlineNanos = sender.createDeadlineNanos();
    return submitter.closeArea(closure, clock.requestTime(deadlineNanos), deadlineNanos);
  }

  /** Returns the plans to cancel to reopen a closure, given any id from {@link #closeArea}. */
  public ClosureAnswer readClosure(PlanId id) {
    return caller.sendRead(
        caller.findHomeDestination(id), "/v1/closures/" + id, null, ClosureAnswer.class);
  }

  /**
   * Replaces the active version of a closure by one with other permits, and returns its verdict. It
   * saves nothing if they are the same, and is excluded if a concurrent change comes first.
   */
  public SubmitAnswer changePermits(PlanId closureId, UnaryOperator<Permits> edit) {
    return ClosureCalls.changePermits(this, closureId, edit);
  }

  /**
   * Returns the active flights that have yet to pass through a closure without a permit, with their
   * aircraft and contacts. Only a token that reads all plans gets those of other operators.
   */
  public List<ListedPlan> listCoveredFlights(PlanId closureId) {
    return ClosureCalls.listCoveredFlights(this, closureId);
  }

  /**
   * Compares the closures of {@code source} with {@code zones}. Nothing is saved yet.
   *
   * @param asOf the {@link #readServiceTime} before the zones were read. Later changes stay
   */
  public ZoneSync prepareZoneSync(
      String operator, String source, List<PublishedZone> zones, Instant asOf) {
    return ClosureCalls.prepareZoneSync(this, operator, source, zones, asOf);
  }

  /** Runs any other call, such as {@code () -> client.readPlan(id)}, on a virtual thread. */
  public <T> CompletableFuture<T> callAsync(Supplier<T> call) {
    return submitter.callAsync(call);
  }

  /**
   * Returns the verdict that a plan would get now, and saves nothing.
   *
   * @throws InactivePlanException as {@link #submitPlan} would
   */
  public CheckAnswer checkPlan(Plan plan) {
    CheckAnswer answer =
        caller.sendPlanRead(
            plan,
            caller.createReadTarget("/v1/plans/check", Consistency.LATEST),
            CheckAnswer.class);
    if (answer.replacedBy() != null && plan.findEnclosingWindow() != null) {
      throw new InactivePlanException(answer.id(), answer.replacedBy(), answer.current(), answer);
    }
    return answer;
  }

  /**
   * Returns the shortest delay and the nearest layer at which a flight fits now, and saves nothing.
   */
  public AlternativesAnswer findAlternatives(Plan flight, Duration maxDelay) {
    return caller.sendPlanRead(
        flight,
        caller.createReadTarget(
            "/v1/plans/alternatives",
            Consistency.LATEST,
            "max_delay_seconds",
            maxDelay.toSeconds()),
        AlternativesAnswer.class);
  }

  /** Converts coordinates to a plan for {@link #submitPlan}, and saves nothing. */
  public FlightAnswer convertFlight(FlightCoordinates flight) {
    return caller.sendRead(
        layout.findDefaultDestination(),
        "/v1/flights/convert",
        ResponseJson.formatResponse(flight),
        FlightAnswer.class);
  }

  /**
   * Returns whether a flight may take off, as of every plan that was acknowledged before the call.
   */
  public ClearanceAnswer confirmClearance(PlanId flightId) {
    return caller.sendRead(
        caller.findHomeDestination(flightId),
        "/v1/plans/" + flightId + "/clearance",
        null,
        ClearanceAnswer.class);
  }

  /**
   * Shifts, releases or diverts exactly the version {@code id} of a flight. The same request gives
   * the same plan, so it is safe to repeat. If another change has replaced that version, the result
   * is excluded and names the {@link SubmitAnswer#current} one.
   *
   * @throws InactivePlanException as {@link #submitPlan} would
   */
  public SubmitAnswer amendPlan(PlanId id, AmendRequest request) {
    return submitter.amendPlan(id, request);
  }

  /** Reads a decided flight, and returns the builder of the plans that change it now. */
  public Amendments prepareAmendments(PlanId flightId) {
    return prepareAmendments(readPlan(flightId), readServiceTime());
  }

  /** Returns the builder of the plans that change a decided flight at {@code time}. */
  public Amendments prepareAmendments(PlanAnswer flight, Instant time) {
    if (!(flight.plan() instanceof Plan plan)) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE, "plan " + flight.id() + " has no verdict yet");
    }
    return new Amendments(
        flight.id(),
        plan,
        Objects.requireNonNull(flight.filedAt()),
        time,
        layout.getAirspace(plan));
  }

  /**
   * Takes a plan out of the quarantine queue. A null {@code revision} dismisses it. It is safe to
   * repeat.
   */
  public ReviewAnswer reviewPlan(PlanId id, @Nullable Plan revision) {
    byte[] body =
        ResponseJson.formatResponse(
            revision == null
                ? Map.of("action", "dismiss")
                : Map.of("action", "revise", "plan", PlanWriter.REQUEST.createJsonValue(revision)));
    ReviewAnswer answer =
        caller.sendWrite(
            caller.findReplacementRoute(id),
            "/v1/plans/" + id + "/review",
            body,
            new WriteState(/* isPossiblySaved= */ false),
            ReviewAnswer.class,
            sender.createDeadlineNanos());
    session.acceptToken(answer.session());
    return answer;
  }

  /** Reads one plan. An unknown id fails with {@link ErrorCode#NOT_FOUND}. */
  public PlanAnswer readPlan(PlanId id) {
    return caller.readPlan(id, Consistency.LATEST, sender.createDeadlineNanos());
  }

  /** Like {@link #readPlan}, but from a node's own state, as {@link #findLocalPlans} reads. */
  public PlanAnswer readLocalPlan(PlanId id) {
    return caller.sendSingleRoundRead("/v1/plans/" + id + "?consistency=local", PlanAnswer.class);
  }

  /** Returns the plans with these labels, in position order. */
  public List<ListedPlan> findPlans(String operator, String reference) {
    return listings.readPages(
        layout.findDefaultDestination(),
        ApiRequest.createTarget("/v1/plans", "operator", operator, "reference", reference),
        null,
        Consistency.LATEST);
  }

  /** Like {@link #findPlans}, with the content of each plan. */
  public List<ListedPlan> findPlansWithContent(String operator, String reference) {
    return listings.readPages(
        layout.findDefaultDestination(),
        createLabelTarget(operator, reference),
        null,
        Consistency.LATEST);
  }

  /**
   * Like {@link #findPlansWithContent}, but it waits for no shard. The answer may lack recent
   * plans, also those of this session.
   */
  public List<ListedPlan> findLocalPlans(String operator, String reference) {
    return listings.readLocalPages(createLabelTarget(operator, reference));
  }

  /**
   * Ignores {@code partId}.
   *
   * @deprecated Use {@link #findPlansWithContent}.
   */
  @Deprecated
  @SuppressWarnings("InlineMeSuggester") // The client does not depend on Error Prone's annotations.
  public List<ListedPlan> findPlansNear(String operator, String reference, PlanId partId) {
    return findPlansWithContent(operator, reference);
  }

  /**
   * Ignores {@code partId}.
   *
   * @deprecated Use {@link #findLocalPlans}.
   */
  @Deprecated
  @SuppressWarnings("InlineMeSuggester") // The client does not depend on Error Prone's annotations.
  public List<ListedPlan> findLocalPlansNear(String operator, String reference, PlanId partId) {
    return findLocalPlans(operator, reference);
  }

  private static String createLabelTarget(String operator, String reference) {
    return ApiRequest.createTarget(
        "/v1/plans?include=plan", "operator", operator, "reference", reference);
  }

  /** Returns one page of the decided plans above {@code after}; null means from the beginning. */
  public ListingAnswer listPlans(@Nullable String after, int limit, boolean includesPlans) {
    return readJson(
        caller.createReadTarget(
            "/v1/plans",
            Consistency.DEFAULT,
            "after",
            after,
            "limit",
            limit,
            "include",
            includesPlans ? "plan" : null),
        ListingAnswer.class);
  }

  /** Returns one page of all plans and configuration changes above {@code after}, with content. */
  public ListingAnswer listHistory(@Nullable String after, int limit) {
    return readHistoryPage(after, limit, null);
  }

  private ListingAnswer readHistoryPage(
      @Nullable String after, int limit, @Nullable String retained) {
    return readJson(
        caller.createReadTarget(
            "/v1/plans?include=plan&changes=true",
            Consistency.DEFAULT,
            "retained",
            retained,
            "after",
            after,
            "limit",
            limit),
        ListingAnswer.class);
  }

  /** Like {@link #listHistory}, but it leaves out archived plans instead of failing. */
  public ListingAnswer listRetainedHistory(@Nullable String after, int limit) {
    return readHistoryPage(after, limit, "true");
  }

  /** Reads the configuration. To change it, submit a plan with a change. */
  public ConfigurationAnswer readConfiguration() {
    return readConfiguration(0);
  }

  /** Reads the configuration with only the changes above {@code afterVersion}. */
  public ConfigurationAnswer readConfiguration(long afterVersion) {
    return createConfigurationPages().readAfter(afterVersion);
  }

  /** Reads the configuration quickly: its changes of capacities lack their cells. */
  public ConfigurationAnswer readConfigurationWithoutCells() {
    return createConfigurationPages().readWithoutCells();
  }

  private ConfigurationPages createConfigurationPages() {
    return new ConfigurationPages(
        caller.createReadTarget("/v1/configuration", Consistency.LATEST),
        target -> readJson(target, ConfigurationAnswer.class));
  }

  /** Lists the active plans that the rule change in {@code plan} conflicts with. */
  public ViolationsAnswer listViolations(Plan plan) {
    return caller.sendPlanRead(
        plan,
        caller.createReadTarget("/v1/configuration/violations", Consistency.LATEST),
        ViolationsAnswer.class);
  }

  /**
   * Returns one page of an operator's admitted plans that are not replaced, of any date. The
   * session then covers the page, so no node takes a plan that it omits for an active one.
   */
  public ListingAnswer listUnreplacedPlans(String operator, @Nullable String after) {
    return listUnreplacedPlans(operator, "", after);
  }

  /** Does the same for the references that start with {@code referencePrefix}. */
  public ListingAnswer listUnreplacedPlans(
      String operator, String referencePrefix, @Nullable String after) {
    return listByPrefix(
        "active=true&include=plan", Consistency.LATEST, operator, referencePrefix, after);
  }

  /** Returns a page without content, which includes the replaced plans. */
  public ListingAnswer listAdmittedPlans(
      String operator, String referencePrefix, @Nullable String after) {
    return listByPrefix("status=admitted", Consistency.DEFAULT, operator, referencePrefix, after);
  }

  private ListingAnswer listByPrefix(
      String filter,
      Consistency consistency,
      String operator,
      String referencePrefix,
      @Nullable String after) {
    ListingAnswer page =
        readJson(
            caller.createReadTarget(
                "/v1/plans?retained=true&" + filter,
                consistency,
                "operator",
                operator,
                "reference_prefix",
                referencePrefix.isEmpty() ? null : referencePrefix,
                "after",
                after),
            ListingAnswer.class);
    session.observePosition(page.appliedSet().through(), layout);
    return page;
  }

  /** Reads the airspace of one version of the configuration. Version 0 has no change. */
  public Airspace readAirspace(long version) {
    return readJson("/v1/airspace?version=" + version, Airspace.class);
  }

  /** Returns one page of the quarantined plans above {@code after}, with their content. */
  public ListingAnswer listQuarantinedPlans(@Nullable String after, int limit) {
    return readJson(
        caller.createReadTarget(
            "/v1/plans",
            Consistency.DEFAULT,
            "after",
            after,
            "limit",
            limit,
            "status",
            "quarantined",
            "include",
            "plan"),
        ListingAnswer.class);
  }

  /** Returns all active plans that reserve or constrain an area, or a corridor through it. */
  public List<ListedPlan> listActivePlans(CellSet cells, Window window) {
    return listActivePlans(cells, window, AreaSelection.ALL);
  }

  /** Returns the selected active plans of an area, reading page after page. */
  public List<ListedPlan> listActivePlans(CellSet cells, Window window, AreaSelection selection) {
    String kind = selection == AreaSelection.ALL ? null : selection.name().toLowerCase(Locale.ROOT);
    return listings.listAreaPlans(
        ApiRequest.createTarget("/v1/active-plans", "kind", kind), cells, window);
  }

  /**
   * Returns the admitted plans that reserved or constrained an area at any date, replaced or not.
   *
   * @param isHeldOnly whether to omit those that did not hold it when its time came
   */
  public List<ListedPlan> listAreaHistory(CellSet cells, Window window, boolean isHeldOnly) {
    return listings.listAreaPlans(
        ApiRequest.createTarget("/v1/inquiry", "held", isHeldOnly ? "true" : null), cells, window);
  }

  /** Like {@link #listAreaHistory}, but it leaves out archived plans instead of failing. */
  public List<ListedPlan> listRetainedAreaHistory(CellSet cells, Window window) {
    return listings.listAreaPlans("/v1/inquiry?retained=true", cells, window);
  }

  /** Returns the active flights of {@code operator} that reserve a slot of {@code window}. */
  public List<ListedPlan> listActiveFlights(String operator, Window window) {
    return listings.readPages(
        layout.findDefaultDestination(),
        ApiRequest.createTarget(
            "/v1/plans?active=true&include=plan",
            "operator",
            operator,
            "start",
            Rfc3339.formatTime(window.startNanos()),
            "end",
            Rfc3339.formatTime(window.endNanos())),
        null,
        Consistency.LATEST);
  }

  /** Returns the quarantined plans that have not been reviewed. */
  public List<ListedPlan> listQuarantineQueue() {
    return listings.readPages(
        layout.findDefaultDestination(), "/v1/quarantine", null, Consistency.DEFAULT);
  }

  public OccupancyAnswer readOccupancy(CellSet cells, Window window) {
    return caller.sendRead(
        caller.findAreaDestination(cells, window),
        caller.createReadTarget("/v1/occupancy", Consistency.DEFAULT),
        new AreaRequest(cells, window).formatArea(),
        OccupancyAnswer.class);
  }

  public StateAnswer readState() {
    return readJson(caller.createReadTarget("/v1/state", Consistency.DEFAULT), StateAnswer.class);
  }

  /** Opens the feed after a position; null means from now. */
  public Feed openFeed(@Nullable String after) {
    // A feed ends when its node is out of date, so only the choice of local state matters to it.
    String consistency = config.consistency() == Consistency.LOCAL ? "local" : null;
    Feed feed = new Feed(sender, layout, session, config.attemptTimeout(), consistency, after);
    try {
      feed.awaitPosition();
      return feed;
    } catch (InterruptedException _) {
      feed.close();
      throw RequestSender.createInterruption();
    } catch (RequestException error) {
      feed.close();
      throw error;
    }
  }

  /** Sends a GET for any {@code target}, such as {@code /v1/plans/ID/explanation}. */
  public <T> T readJson(String target, Class<T> type) {
    return caller.sendRead(layout.findDefaultDestination(), requireApiPath(target), null, type);
  }

  /** Reads {@code /v1/status} of one node, in one attempt. */
  public JsonNode readNodeStatus(Topology.Node node) {
    return nodes.callNode(node, "/v1/status", null, JsonNode.class);
  }

  /** Reads the state of one node's recovery, with one attempt. */
  public RecoveryAnswer readRecovery(Topology.Node node) {
    return nodes.callNode(node, "/v1/recovery", null, RecoveryAnswer.class);
  }

  /** Makes an operator's statement to one node, with one attempt. It needs scope authority. */
  public void submitStatement(Topology.Node node, RecoveryStatement statement) {
    nodes.callNode(
        node, "/v1/recovery", ResponseJson.formatResponse(statement), RecoveryAnswer.class);
  }

  /** Sends a GET, or a POST of {@code body}, to one node, with one attempt. */
  public <T> T callNode(Topology.Node node, String path, byte @Nullable [] body, Class<T> type) {
    return nodes.callNode(node, requireApiPath(path), body, type);
  }

  private static String requireApiPath(String target) {
    if (!target.startsWith("/v1/")) {
      throw new IllegalArgumentException(
          "target is \"" + target + "\", expected a path under /v1/");
    }
    return target;
  }

  /** Waits for the asynchronous calls, and closes the connections. */
  @Override
  public void close() {
    submitter.close();
    transport.close();
  }
}
