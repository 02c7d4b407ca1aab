package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.grpc.PlanEncoder;
import com.nightjar.skyway.server.grpc.v1.SkywayGrpc;
import com.nightjar.skyway.server.grpc.v1.SkywayProto;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.StatusException;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The generated gRPC client, connected to one node of a {@link SecureCluster}. */
final class GrpcTestClient implements AutoCloseable {
  final Channel channel;
  final SkywayGrpc.SkywayBlockingStub stub;
  private final ManagedChannel connection;

  /** {@code token} may be null. */
  GrpcTestClient(SecureCluster cluster, int nodeIndex, String token) throws IOException {
    Topology.Node node = cluster.cluster.getTopology().nodes().get(nodeIndex);
    connection =
        Grpc.newChannelBuilderForAddress(
                node.host(),
                node.grpcPort(),
                TlsChannelCredentials.newBuilder()
                    .trustManager(cluster.cluster.getSecurityFiles().getCaCertificate().toFile())
                    .build())
            .proxyDetector(_ -> null)
            .build();
    Metadata headers = new Metadata();
    if (token != null) {
      headers.put(
          Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
    }
    channel =
        ClientInterceptors.intercept(
            connection, MetadataUtils.newAttachHeadersInterceptor(headers));
    stub = SkywayGrpc.newBlockingStub(channel);
  }

  /** Sends {@code plans} on one stream, and returns the results in the order of the plans. */
  List<SkywayProto.SubmitResult> streamPlans(List<Plan> plans)
      throws InterruptedException, StatusException {
    var call = SkywayGrpc.newBlockingV2Stub(channel).submitPlans();
    for (int index = 0; index < plans.size(); index++) {
      call.write(
          SkywayProto.SubmitRequest.newBuilder()
              .setPlan(PlanEncoder.encodePlan(plans.get(index)))
              .setRequestId(index)
              .build());
    }
    call.halfClose();
    List<SkywayProto.SubmitResult> results = new ArrayList<>();
    while (call.hasNext()) {
      results.add(call.read());
    }
    results.sort(Comparator.comparingLong(SkywayProto.SubmitResult::getRequestId));
    return results;
  }

  @Override
  public void close() {
    connection.shutdownNow();
  }
}
