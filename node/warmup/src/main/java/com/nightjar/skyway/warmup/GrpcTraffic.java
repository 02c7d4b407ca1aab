package com.nightjar.skyway.warmup;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.grpc.PlanEncoder;
import com.nightjar.skyway.server.grpc.v1.SkywayGrpc;
import com.nightjar.skyway.server.grpc.v1.SkywayProto;
import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Submits plans through gRPC, so that the AOT cache has its classes and profiles. */
final class GrpcTraffic {
  private static final int PLANS_PER_BATCH = 100;
  private static final long TIMEOUT_SECONDS = 10;
  private static final Metadata.Key<String> AUTHORIZATION_KEY =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  private GrpcTraffic() {}

  /** Returns the number of verdicts. */
  static long sendPlans(
      ClusterDirectory cluster, List<Plan> plans, Function<Plan, @Nullable String> getToken)
      throws IOException, InterruptedException {
    Topology.Node node = cluster.getTopology().nodes().getFirst();
    ChannelCredentials credentials =
        cluster.isSecure()
            ? TlsChannelCredentials.newBuilder()
                .trustManager(cluster.getSecurityFiles().getCaCertificate().toFile())
                .build()
            : InsecureChannelCredentials.create();
    ManagedChannel channel =
        Grpc.newChannelBuilderForAddress(node.host(), node.grpcPort(), credentials).build();
    try {
      long verdictCount = 0;
      for (List<Plan> batch : Lists.partition(plans, PLANS_PER_BATCH)) {
        var calls =
            batch.stream().map(plan -> submitPlan(channel, plan, getToken.apply(plan))).toList();
        verdictCount +=
            Futures.getUnchecked(Futures.successfulAsList(calls)).stream()
                .filter(Objects::nonNull)
                .count();
      }
      return verdictCount;
    } finally {
      channel.shutdownNow().awaitTermination(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }

  private static ListenableFuture<SkywayProto.Verdict> submitPlan(
      ManagedChannel channel, Plan plan, @Nullable String token) {
    Metadata headers = new Metadata();
    if (token != null) {
      headers.put(AUTHORIZATION_KEY, "Bearer " + token);
    }
    return SkywayGrpc.newFutureStub(channel)
        .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
        .withDeadlineAfter(TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .submitPlan(
            SkywayProto.SubmitRequest.newBuilder().setPlan(PlanEncoder.encodePlan(plan)).build());
  }
}
