package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.engine.EngineStatistics;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.MemoryLevel;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.replica.status.NodeLoads;
import com.nightjar.skyway.replication.ReplicationStatus.StreamStatus;
import com.nightjar.skyway.server.transport.CongestionControl;
import com.nightjar.skyway.server.transport.PeerListener;
import com.nightjar.skyway.server.transport.TransportCounter;
import com.nightjar.skyway.storage.BlockScrubber;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** Exposes a node's status and counters as meters, which are read when they are scraped. */
final class NodeMetrics {
  private static final double MICROS_PER_SECOND = 1e6;

  private final MeterRegistry registry;
  private final Supplier<GenerationRuntime> current;
  private final List<Meter> streamMeters = new ArrayList<>();
  private List<Topology.Region> regions = List.of();
  private final Set<String> registeredNames = new HashSet<>();

  NodeMetrics(MeterRegistry registry, Supplier<GenerationRuntime> current) {
    this.registry = registry;
    this.current = current;
    registry.config().meterFilter(new MetricHelp());
  }

  void registerStatus() {
    new JvmMemoryMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    addGauge("serving", status -> status.isHealthy() ? 1 : 0);
    addGauge("voting", status -> status.replication().isVoting() ? 1 : 0);
    addGauge("majority.reachable", status -> status.replication().hasMajority() ? 1 : 0);
    addGauge("incarnation", status -> status.replication().incarnation());
    addGauge("waiting.requests", NodeStatus::waitingRequestCount);
    addGauge(
        "through.timestamp.seconds",
        status -> Positions.getMicros(status.through()) / MICROS_PER_SECOND);
    addGauge(
        "decision.lag.seconds",
        status ->
            status.through() == Positions.ORIGIN
                ? Double.NaN
                : status.getLagMicros(System.currentTimeMillis() * 1000) / MICROS_PER_SECOND);
    addGauge(
        "clock.lag.seconds", status -> status.replication().clockLagMicros() / MICROS_PER_SECOND);
    addGauge(
        "watermark.lead.seconds",
        status -> status.replication().watermarkLeadMicros() / MICROS_PER_SECOND);
    addGauge("log.output.blocked", _ -> LogOutput.STANDARD_ERROR.isBlocked() ? 1 : 0);
    addGauge("undecided.plans", status -> status.engine().undecidedCount());
    addGauge("live.plans", status -> status.engine().livePlanCount());
    addGauge("index.bytes", status -> status.engine().indexBytes());
    addGauge("index.free.bytes", status -> status.engine().freeBytes());
    addGauge("index.limit.bytes", status -> status.memory().indexLimitBytes());
    addGauge("memory.full", status -> status.memory().level() == MemoryLevel.NORMAL ? 0 : 1);
    addCounter("certified.plans", status -> status.engine().certifiedCount());
    addCounter("doomed.plans", status -> status.engine().inadmissibleCount());
    addCounter("residue.plans", status -> status.engine().residueCount());
    addGauge("load.delay.seconds", _ -> getOwnLoad().delayMicros() / MICROS_PER_SECOND);
    addGauge("steered.ratio", _ -> getOwnLoad().steering().sumPercent() / 100.0);
    addGauge("handoff.ratio", _ -> getOwnLoad().handoff().sumPercent() / 100.0);
    addGauge("layout.generation", _ -> current.get().getLayout().generation());
  }

  /** Keeps the meters of one stream for each region of the current layout. */
  void updateStreams() {
    List<Topology.Region> currentRegions = current.get().getLayout().topology().regions();
    if (currentRegions.equals(regions)) {
      return;
    }
    regions = currentRegions;
    streamMeters.forEach(registry::remove);
    streamMeters.clear();
    for (int index = 0; index < regions.size(); index++) {
      registerStream(index, regions.get(index).name());
    }
  }

  void registerTransport(PeerListener listener) {
    addGauge("peer.bbr.available", _ -> CongestionControl.isBbrAvailable() ? 1 : 0);
    addGauge(
        "peer.tcp.links",
        _ -> Collections.frequency(listener.getDatagramBytesByPeer().values(), 0));
    for (TransportCounter counter : TransportCounter.values()) {
      addCounter(
          "peer." + counter.name().toLowerCase(Locale.ROOT), _ -> listener.getCount(counter));
    }
  }

  void registerLog() {
    addCounter("log.syncs", _ -> current.get().getLog().getStatistics().syncCount());
    addCounter("log.sync.seconds", _ -> current.get().getLog().getStatistics().syncNanos() / 1e9);
    addCounter("log.written.bytes", _ -> current.get().getLog().getStatistics().writtenByteCount());
    addGauge("log.buffered.bytes", _ -> current.get().getLog().getBufferedByteCount());
  }

  void registerScrub() {
    addCounter(
        "scrubbed.bytes",
        _ -> current.get().getStoreRepair().sumCounts(BlockScrubber::getScrubbedByteCount));
    addCounter(
        "repaired.blocks",
        _ -> current.get().getStoreRepair().sumCounts(BlockScrubber::getRepairedCount));
    addGauge(
        "damaged.blocks",
        _ -> current.get().getStoreRepair().sumCounts(BlockScrubber::getDamagedCount));
  }

  /** Adds meters for the counters and histogram buckets that have appeared since the last call. */
  void registerNewCounters() {
    for (String name : getStatus().counters().keySet()) {
      if (registeredNames.add(name)) {
        addCounter(name, status -> status.counters().getOrDefault(name, 0L));
      }
    }
    registerBuckets("hyperedges", "max_size", EngineStatistics::hyperedgeSizes);
    registerBuckets("dependency.chains", "max_depth", EngineStatistics::dependencyDepths);
  }

  private void registerBuckets(
      String name, String boundTag, Function<EngineStatistics, List<Long>> histogram) {
    List<Long> counts = histogram.apply(getStatus().engine());
    for (int index = 0; index < counts.size(); index++) {
      int bucket = index;
      if (counts.get(bucket) > 0 && registeredNames.add(name + bucket)) {
        addCounter(
            name,
            // The engines of a later layout start with empty histograms.
            status -> histogram.apply(status.engine()).stream().skip(bucket).findFirst().orElse(0L),
            boundTag,
            Long.toString((1L << bucket) - 1));
      }
    }
  }

  private void registerStream(int index, String region) {
    addStreamGauge(
        "watermark.lag.seconds",
        index,
        region,
        // A surrogate's watermark would make a failed region look fast.
        stream ->
            stream.leader() != index
                ? Double.NaN
                : stream.watermarkLagMicros() / MICROS_PER_SECOND);
    addStreamGauge(
        "round.trip.seconds",
        index,
        region,
        stream ->
            !stream.isOwnerTimely() ? Double.NaN : stream.roundTripMicros() / MICROS_PER_SECOND);
    addStreamGauge("committed.index", index, region, StreamStatus::committedIndex);
    addStreamGauge("owner.timely", index, region, stream -> stream.isOwnerTimely() ? 1 : 0);
    addStreamGauge("taken.over", index, region, stream -> stream.leader() == index ? 0 : 1);
  }

  private void addStreamGauge(
      String name, int index, String region, ToDoubleFunction<StreamStatus> reader) {
    Gauge gauge =
        addGauge(
            "stream." + name,
            status -> {
              List<StreamStatus> streams = status.replication().streams();
              return index < streams.size() ? reader.applyAsDouble(streams.get(index)) : Double.NaN;
            },
            "stream",
            region);
    streamMeters.add(gauge);
  }

  Gauge addGauge(String name, ToDoubleFunction<NodeStatus> reader, String... tags) {
    return Gauge.builder("skyway." + name, this, source -> reader.applyAsDouble(source.getStatus()))
        .tags(tags)
        .register(registry);
  }

  private NodeLoads.OwnLoad getOwnLoad() {
    return current.get().getService().getOwnLoad();
  }

  private NodeStatus getStatus() {
    return current.get().getService().getStatus();
  }

  private void addCounter(String name, ToDoubleFunction<NodeStatus> reader, String... tags) {
    FunctionCounter.builder(
            "skyway." + name, this, source -> reader.applyAsDouble(source.getStatus()))
        .tags(tags)
        .register(registry);
  }
}
