package com.nightjar.skyway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.Query;
import java.net.http.HttpClient;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lagging partition answers a dry run at any position that the read's bound allows. */
@Timeout(60)
final class LaggingDryRunTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "check",
        "check?consistency=local",
        "alternatives",
        "alternatives?consistency=local"
      })
  void boundsDryRunByPositionOfLastTarget(String endpoint) throws Exception {
    try (TestServer server = TestServer.startInsecure()) {
      TestClient client = TestClient.connect(server, HttpClient.Version.HTTP_2);
      Plan flight = TestServer.createFlight("acme", "a", 1);
      SubmitAnswer first = client.submitPlan(flight);
      SubmitAnswer last = client.submitPlan(TestServer.createFlight("acme", "b", 1));
      List<Long> boundPositions = new CopyOnWriteArrayList<>();
      server
          .getReplica()
          .interceptQueries((query, bound) -> {
            if (query instanceof Query.DryRun) {
              boundPositions.add(bound.position());
            }
          });

      TestClient.Reply reply =
          client.sendPost(
              "/v1/plans/" + endpoint,
              flight.withEffects(flight.reservations(), List.of(), List.of(first.id(), last.id())));

      long lastPosition = Positions.parsePosition("position", last.position());
      assertThat(reply.response().statusCode()).isEqualTo(200);
      assertThat(boundPositions).isNotEmpty().allMatch(position -> position >= lastPosition);
    }
  }
}
