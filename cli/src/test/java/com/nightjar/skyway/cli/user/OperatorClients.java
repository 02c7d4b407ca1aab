package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** A client with all scopes for each operator, at the first node of a cluster. */
final class OperatorClients implements AutoCloseable {
  private final SecureCluster cluster;
  private final Duration attemptTimeout;
  private final Map<String, SkywayClient> clientByOperator = new ConcurrentHashMap<>();

  OperatorClients(SecureCluster cluster) {
    this(cluster, ClientConfig.DEFAULT_ATTEMPT_TIMEOUT);
  }

  OperatorClients(SecureCluster cluster, Duration attemptTimeout) {
    this.cluster = cluster;
    this.attemptTimeout = attemptTimeout;
  }

  String signToken(String operator) throws IOException {
    return new TokenSigner(cluster.cluster.getSecurityFiles().getTokenSigningKey())
        .signToken(operator, EnumSet.allOf(Scope.class), Instant.now().plusSeconds(3600));
  }

  SkywayClient getClient(String operator) {
    return clientByOperator.computeIfAbsent(
        operator,
        _ -> {
          try {
            String token = signToken(operator);
            ClientConfig config = cluster.createConfig(operator, 0).withToken(() -> token);
            return SkywayClient.connect(config.withTimeouts(config.timeout(), attemptTimeout));
          } catch (IOException error) {
            throw new UncheckedIOException(error);
          }
        });
  }

  SubmitAnswer submitPlan(Plan plan) {
    return getClient(plan.operator()).submitPlan(plan);
  }

  void cancelPlan(PlanId id) {
    assertThat(submitPlan(Plan.ofCancellation("authority", "cancellation", List.of(id))).active())
        .isTrue();
  }

  /** Returns the active plans with the operator and reference of {@code plan}. */
  List<PlanId> listActiveIds(Plan plan) {
    return getClient(plan.operator()).findPlans(plan.operator(), plan.reference()).stream()
        .filter(listed -> Boolean.TRUE.equals(listed.active()))
        .map(ListedPlan::id)
        .toList();
  }

  SubmissionProxy createProxy(String operator, Consumer<Plan> beforeSubmission) {
    return new SubmissionProxy(
        getClient(operator), cluster.cluster.getTopology().nodes().getFirst(), beforeSubmission);
  }

  @Override
  public void close() {
    clientByOperator.values().forEach(SkywayClient::close);
  }
}
