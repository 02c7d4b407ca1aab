package com.nightjar.skyway.membership;

import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides one node's layouts. Each method takes an event, and returns the actions to run in order.
 * One thread calls it. See "Layout changes" in docs/protocol.md.
 *
 * <p>A stable layout gains a successor by a preparation. The successor is then either abandoned by
 * the configuration, or becomes current once it no longer needs its predecessor. A peer's layouts
 * can skip any of these steps. A node that no layout names has left, permanently.
 */
public final class LayoutStateMachine {
  public static final Duration TICK_INTERVAL = Duration.ofMillis(500);

  private static final int POLLED_PEER_COUNT = 2;

  private static final Pattern LAYOUT_ID =
      Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

  /** How long the predecessor is kept for a minority that answers, but still copies from it. */
  private static final Duration MINORITY_TIMEOUT = Duration.ofSeconds(30);

  private final String nodeName;
  private final StageReports reports;
  private ClusterLayouts layouts;

  /** The data of all generations below this one is deleted. */
  private int oldestStoredGeneration;

  private @Nullable UUID drainingSuccessorId;
  private long lastIncompleteNanos;

  /** Starts from the stored {@code layouts}. */
  public LayoutStateMachine(
      String nodeName, ClusterLayouts layouts, StageReports reports, long nowNanos) {
    this.nodeName = nodeName;
    this.layouts = layouts;
    this.reports = reports;
    lastIncompleteNanos = nowNanos;
  }

  /** Runs once each {@link #TICK_INTERVAL}. */
  public List<LayoutAction> handleTick(Observation observation, boolean isPollRequested) {
    List<LayoutAction> actions = new ArrayList<>();
    if (layouts.successor() instanceof Layout successor) {
      actions.addAll(adoptLayouts(decideSuccessor(successor, observation), observation));
    }
    actions.addAll(
        adoptLayouts(layouts.abandonSuccessors(listAbandonedIds(observation)), observation));
    addDeletion(actions, observation);
    // A healthy node without a change in progress asks nobody else.
    if (isPollRequested
        || layouts.successor() != null
        || !actions.isEmpty()
        || observation.hasKnownEnd()
        || !observation.hasMajority()) {
      actions.add(new LayoutAction.PollPeers(POLLED_PEER_COUNT));
    }
    actions.add(new LayoutAction.SetApiOpen(!isLeaving(observation) || isApiRequired(observation)));
    return actions;
  }

  /** See {@link Layout#withAddresses}. */
  public void replaceAddresses(Topology source) {
    layouts = layouts.withAddresses(source);
  }

  /** Takes the layouts of a peer that this node has asked. */
  public List<LayoutAction> receiveLayouts(ClusterLayouts other, Observation observation) {
    return adoptLayouts(layouts.mergeLayouts(other), observation);
  }

  /**
   * A removed node keeps a valid certificate. So a member of a working group learns layouts only
   * from the peers that it asks, unless it has never heard of a change.
   */
  public List<LayoutAction> receiveOffer(ClusterLayouts offered, Observation observation) {
    return layouts.createSummary().isBehind(offered.createSummary())
            && (!observation.isInWorkingGroup()
                || (!layouts.hasChanged() && offered.current().generation() > 0))
        ? receiveLayouts(offered, observation)
        : List.of();
  }

  /** Takes the administrator's request, or raises {@link RequestException}. It is idempotent. */
  public List<LayoutAction> prepareSuccessor(LayoutChange change, Observation observation) {
    if (layouts.listLayouts().stream().anyMatch(layout -> layout.id().equals(change.id()))) {
      return List.of();
    }
    if (layouts.successor() != null) {
      throw RequestException.createInvalid(
          "the change to layout %s is in progress; finish it, or run 'skyway layout abort'",
          layouts.successor().id());
    }
    if (layouts.abandonedIds().contains(change.id())) {
      throw RequestException.createInvalid("the change to layout %s was aborted", change.id());
    }
    return adoptLayouts(
        layouts.withSuccessor(layouts.current().createSuccessor(change)), observation);
  }

  /** Makes the next tick close the API, for as long as {@code successorId} is the successor. */
  public void requestDrain(UUID successorId) {
    drainingSuccessorId = successorId;
  }

  private ClusterLayouts decideSuccessor(Layout successor, Observation observation) {
    long nowNanos = observation.nowNanos();
    if (observation.stagesByLayout().get(successor.id()) instanceof Stage stage) {
      reports.mergeReports(
          successor.id(), Map.of(nodeName, new StageReports.AgedStage(stage, 0)), nowNanos);
    }
    Configuration configuration = observation.configuration();
    String predecessorId = layouts.current().id().toString();
    if (LayoutEdit.isAbandoned(configuration, predecessorId, successor.id().toString())
        || LayoutEdit.isArchiveOutdated(
            configuration, predecessorId, successor.archivedThrough())) {
      return layouts.abandonSuccessors(Set.of(successor.id()));
    }
    Set<String> activeNodes = reports.listNodes(successor, Stage.ACTIVE, nowNanos);
    if (!successor.hasMajorities(activeNodes)) {
      lastIncompleteNanos = nowNanos;
      return layouts;
    }
    return activeNodes.containsAll(reports.listNodes(successor, Stage.COPYING, nowNanos))
            || nowNanos - lastIncompleteNanos > MINORITY_TIMEOUT.toNanos()
        ? layouts.completeChange()
        : layouts;
  }

  private List<LayoutAction> adoptLayouts(ClusterLayouts newLayouts, Observation observation) {
    if (newLayouts.createSummary().equals(layouts.createSummary()) || isRemoved()) {
      return List.of();
    }
    boolean hasSeenSwitch = layouts.successor() != null && isLeaving(observation);
    layouts = newLayouts;
    List<LayoutAction> actions = new ArrayList<>(List.of(new LayoutAction.StoreLayouts(layouts)));
    if (isRemoved()) {
      actions.add(new LayoutAction.LeaveCluster(hasSeenSwitch));
    } else {
      actions.add(new LayoutAction.RunReplicas(layouts.listNodeLayouts(nodeName)));
      addDeletion(actions, observation);
    }
    return List.copyOf(actions);
  }

  /** Until this node has the current generation's history, its old data may be the last copy. */
  private void addDeletion(List<LayoutAction> actions, Observation observation) {
    Layout current = layouts.current();
    if (oldestStoredGeneration < current.generation()
        && observation.stagesByLayout().get(current.id()) == Stage.ACTIVE) {
      oldestStoredGeneration = current.generation();
      actions.add(new LayoutAction.DeletePredecessors());
    }
  }

  /** Includes successors that only their new nodes know, which learn of the abort by gossip. */
  private Set<UUID> listAbandonedIds(Observation observation) {
    return LayoutEdit.listAbandonedIds(
            observation.configuration(), layouts.current().id().toString())
        .stream()
        .filter(LAYOUT_ID.asMatchPredicate())
        .map(UUID::fromString)
        .collect(Collectors.toSet());
  }

  private boolean isRemoved() {
    return layouts.listNodeLayouts(nodeName).isEmpty();
  }

  /** Returns whether the switch to a successor without this node is imminent or past. */
  private boolean isLeaving(Observation observation) {
    if (!(layouts.successor() instanceof Layout successor)) {
      return isRemoved();
    }
    return !successor.hasNode(nodeName)
        && (successor.id().equals(drainingSuccessorId) || observation.hasKnownEnd());
  }

  /** A waiting predecessor may need a statement, and one without a gateway has no other API. */
  private boolean isApiRequired(Observation observation) {
    return layouts.successor() instanceof Layout successor
        && (!observation.isInWorkingGroup()
            || (!observation.hasKnownEnd()
                && reports.listNodes(successor, Stage.COPYING, observation.nowNanos()).stream()
                    .noneMatch(layouts.current()::hasNode)));
  }
}
