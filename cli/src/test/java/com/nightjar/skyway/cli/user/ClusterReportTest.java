package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.cli.dev.LocalCluster;
import com.nightjar.skyway.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClusterReportTest {
  private static final int UNREACHABLE = -1;
  private static final Topology TOPOLOGY =
      LocalCluster.createTopology(
          Stream.of("a", "b", "c").map(name -> new Topology.Region(name, 0, 0)).toList(), 1, 8000);

  @Test
  void anyNodeOfHealthyGroupCanStop() {
    ClusterReport report = createReport(new int[][] {{0, 30, 50}, {30, 0, 40}, {50, 40, 0}});
    assertThat(report.servingCount()).isEqualTo(3);
    assertThat(report.listPeerProblems()).isEmpty();
    assertThat(report.nodes()).allMatch(node -> report.listSurvivors(node).size() == 2);
  }

  @Test
  void nodeThatNoPeerHearsDoesNotServeWhateverItReports() {
    ClusterReport report =
        createReport(new int[][] {{0, 30, UNREACHABLE}, {30, 0, UNREACHABLE}, {50, 40, 0}});
    assertThat(report.servingCount()).isEqualTo(2);
    assertThat(report.listPeerProblems())
        .containsExactly("region c: c-0 is unreachable or late for a-0, b-0");
    assertThat(report.listSurvivors(report.nodes().get(0))).isEmpty();
    assertThat(report.listSurvivors(report.nodes().get(2))).hasSize(2);
  }

  @Test
  void nodeThatRelaysAroundBrokenLinkCannotStop() {
    ClusterReport report =
        createReport(new int[][] {{0, 30, UNREACHABLE}, {30, 0, 40}, {UNREACHABLE, 40, 0}});
    assertThat(report.servingCount()).isEqualTo(3);
    assertThat(report.listSurvivors(report.nodes().get(1))).isEmpty();
  }

  @Test
  void onlyNodeWithFullDiskCanStop() {
    ClusterReport report = createReport(new int[][] {{0, 30, 50}, {30, 0, 40}, {50, 40, 0}});
    ((ObjectNode) report.nodes().getLast().status()).put("disk_level", "full");

    assertThat(report.nodes())
        .map(node -> report.listSurvivors(node).size())
        .containsExactly(1, 1, 2);
  }

  @Test
  void namesLinksThatUseTcp() {
    ClusterReport report = createReport(new int[][] {{0, 30, 50}, {30, 0, 40}, {50, 40, 0}});
    ((ObjectNode) report.nodes().getLast().status())
        .putObject("datagram_bytes_by_peer")
        .put("a-0", 1_200)
        .put("b-0", 0);

    assertThat(report.listPeerProblems())
        .singleElement()
        .asString()
        .startsWith("region c: c-0 replicates over TCP to b-0, so");
  }

  @Test
  void namesNodeWithoutBbr() {
    ClusterReport report = createReport(new int[][] {{0, 30, 50}, {30, 0, 40}, {50, 40, 0}});
    ((ObjectNode) report.nodes().getLast().status()).put("bbr_available", false);

    assertThat(report.listPeerProblems())
        .singleElement()
        .asString()
        .startsWith("region c: c-0 lacks BBR");
  }

  @Test
  void onlyTheDifferingNodeCanStopAfterDigestMismatch() {
    ClusterReport report = createReport(new int[][] {{0, 30, 50}, {30, 0, 40}, {50, 40, 0}});
    assertThat(report.nodes()).noneMatch(report::hasOtherDivergedNode);
    for (ClusterReport.NodeReport node : report.nodes().subList(0, 2)) {
      ((ObjectNode) node.status())
          .putObject("cluster_version")
          .putArray("differing_nodes")
          .add("c-0");
    }

    assertThat(report.nodes()).map(report::hasOtherDivergedNode).containsExactly(true, true, false);
    assertThat(report.listPeerProblems())
        .contains("region c: the digest of c-0 DIFFERS from that of a-0, b-0");
  }

  @Test
  void namesTheSlowRegion() {
    ClusterReport report = createReport(new int[][] {{0, 330, 50}, {330, 0, 340}, {50, 340, 0}});
    assertThat(report.listPeerProblems())
        .singleElement()
        .asString()
        .startsWith("region b: b-0 is slow");
  }

  /** Each row has one serving node's observations of all streams, in milliseconds. */
  private static ClusterReport createReport(int[][] delaysMillis) {
    List<ClusterReport.NodeResponse> answers = new ArrayList<>();
    for (int[] row : delaysMillis) {
      ObjectNode status = ResponseJson.MAPPER.createObjectNode().put("serving", true);
      ArrayNode streams = status.putObject("replication").putArray("streams");
      for (int delayMillis : row) {
        streams
            .addObject()
            .put("is_owner_timely", delayMillis != UNREACHABLE)
            .put("watermark_lag_micros", delayMillis * 1000);
      }
      answers.add(new ClusterReport.NodeResponse(TOPOLOGY.nodes().get(answers.size()), status, ""));
    }
    return ClusterReport.createReport(TOPOLOGY, answers);
  }
}
