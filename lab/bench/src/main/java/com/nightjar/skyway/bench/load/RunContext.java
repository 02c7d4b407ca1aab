package com.nightjar.skyway.bench.load;

import com.nightjar.skyway.model.ReferenceNetwork;
import com.nightjar.skyway.model.Topology;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The state that the threads of one run share. */
final class RunContext {
  /** Beyond this backlog new operations are skipped, which bounds memory under overload. */
  private static final int MAX_OUTSTANDING_COUNT = 400_000;

  private final TargetCluster cluster;
  private final LoadConfig config;
  private final long startMicros;
  private final @Nullable SslContext sslContext;
  private final List<List<Integer>> regionsByDistance;
  private final List<String> authorities;
  private final BlockingQueue<Sample> samples = new ArrayBlockingQueue<>(MAX_OUTSTANDING_COUNT);
  private final AtomicInteger outstandingCount = new AtomicInteger();
  private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

  RunContext(TargetCluster cluster, LoadConfig config, long startMicros) throws IOException {
    this.cluster = cluster;
    this.config = config;
    this.startMicros = startMicros;
    sslContext =
        cluster.security() == null
            ? null
            : SslContextBuilder.forClient()
                .sslProvider(SslProvider.OPENSSL)
                .trustManager(cluster.security().caCertificate().toFile())
                .endpointIdentificationAlgorithm("HTTPS")
                .build();
    Topology topology = cluster.topology();
    regionsByDistance =
        IntStream.range(0, topology.regions().size())
            .mapToObj(topology::listRegionsByDistance)
            .toList();
    authorities =
        IntStream.range(0, topology.nodes().size())
            .mapToObj(node -> cluster.getEndpoint(node).getRawAuthority())
            .toList();
  }

  TargetCluster getCluster() {
    return cluster;
  }

  LoadConfig getConfig() {
    return config;
  }

  long getStartMicros() {
    return startMicros;
  }

  /** Returns the last slot boundary before the start plus the offset. */
  long getBaseSeconds() {
    int slotSeconds = cluster.airspace().getConfig().slotSeconds();
    return (startMicros / 1_000_000 + config.baseOffset().toSeconds()) / slotSeconds * slotSeconds;
  }

  @Nullable SslContext getSslContext() {
    return sslContext;
  }

  List<Integer> listRegionsByDistance(int region) {
    return regionsByDistance.get(region);
  }

  /** Returns the round trip in the reference network, or 0 unless both are regions of it. */
  long getRoundTripMicros(int region, int otherRegion) {
    int row = ReferenceNetwork.findRegionIndex(cluster.topology().regions().get(region).name());
    int column =
        ReferenceNetwork.findRegionIndex(cluster.topology().regions().get(otherRegion).name());
    return row < 0 || column < 0
        ? 0
        : ReferenceNetwork.ROUND_TRIP_MILLIS.get(row).get(column) * 1000L;
  }

  String getAuthority(int node) {
    return authorities.get(node);
  }

  int getOutstandingCount() {
    return outstandingCount.get();
  }

  /** Counts an operation until {@link #finishOperation}, and returns whether it may be sent. */
  boolean admitOperation() {
    return outstandingCount.incrementAndGet() <= MAX_OUTSTANDING_COUNT;
  }

  void finishOperation(Sample sample) {
    outstandingCount.decrementAndGet();
    if (!samples.offer(sample)) {
      throw new IllegalStateException("the history cannot be written as fast as operations finish");
    }
  }

  /** Returns the operations finished since the last call, or throws another thread's failure. */
  List<Sample> drainSamples() {
    RuntimeException exception = failure.get();
    if (exception != null) {
      throw exception;
    }
    List<Sample> drained = new ArrayList<>();
    samples.drainTo(drained);
    return drained;
  }

  void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException exception) {
      failure.compareAndSet(null, exception);
    }
  }
}
