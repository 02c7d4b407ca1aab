package com.nightjar.skyway.bench.verify;

import com.nightjar.skyway.api.StateAnswer;
import com.nightjar.skyway.bench.load.TargetCluster;
import com.nightjar.skyway.checker.ClusterRecord;
import com.nightjar.skyway.checker.HistoryEntry;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Reads the listing and the regional states of a running cluster. */
public final class ClusterReader {
  private static final Duration STATE_TIMEOUT = Duration.ofSeconds(10);
  static final String OPERATOR = "verifier";

  private ClusterReader() {}

  /** Reads a record that reflects every plan and read of {@code history}, above {@code after}. */
  public static ClusterRecord readCluster(
      TargetCluster cluster, long after, List<HistoryEntry> history, Consumer<String> progress) {
    String session = Positions.formatPosition(findLastPosition(history));
    Map<String, StateAnswer> states = readStates(cluster, session, progress);
    long through =
        states.values().stream()
            .mapToLong(state -> Positions.parsePosition("through", state.appliedSet().through()))
            .reduce(Positions.parsePosition("session", session), Math::max);
    return new ClusterRecord(
        new ListingReader(cluster, through, progress).readPlans(after, Long.MAX_VALUE), states);
  }

  /** Reads only the plans up to the last position of {@code history}, and no regional state. */
  public static ClusterRecord readPrefix(
      TargetCluster cluster, long after, List<HistoryEntry> history, Consumer<String> progress) {
    long through = findLastPosition(history);
    return new ClusterRecord(
        new ListingReader(cluster, through, progress).readPlans(after, through), Map.of());
  }

  private static long findLastPosition(List<HistoryEntry> history) {
    return history.stream().mapToLong(HistoryEntry::getLastPosition).max().orElse(Positions.ORIGIN);
  }

  /** A region that is down is reported and left out, because a minority may be. */
  private static Map<String, StateAnswer> readStates(
      TargetCluster cluster, String session, Consumer<String> progress) {
    Map<String, StateAnswer> states = new TreeMap<>();
    for (int region = 0; region < cluster.topology().regions().size(); region++) {
      int node = cluster.topology().getNodeIndex(0, region);
      String name = cluster.topology().nodes().get(node).name();
      ClientConfig config =
          cluster.createNodeConfig(node, OPERATOR).withTimeouts(STATE_TIMEOUT, STATE_TIMEOUT);
      try (SkywayClient client = SkywayClient.connect(config)) {
        client.getSession().advanceToken(session);
        states.put(name, client.readState());
      } catch (RequestException exception) {
        progress.accept(
            "the state of %s is not checked: %s".formatted(name, exception.getMessage()));
      }
    }
    return states;
  }
}
