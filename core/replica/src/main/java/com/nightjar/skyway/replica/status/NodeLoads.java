package com.nightjar.skyway.replica.status;

import com.nightjar.skyway.model.Steering;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** This node's load, and the latest {@link LoadReport} of each other node. It is thread-safe. */
public final class NodeLoads {
  /** A report and the monotonic time of its arrival. */
  public record Received(LoadReport report, long atMicros) {}

  /**
   * What this node has measured and decided. {@code header} is empty or formats {@code steering}.
   */
  public record OwnLoad(
      int delayMicros, int commitMicros, Steering steering, String header, Steering handoff) {
    public static final OwnLoad IDLE = new OwnLoad(0, 0, Steering.NONE, "", Steering.NONE);
  }

  private record IssuedGrant(Grant grant, long atMicros) {}

  private final int ownNode;
  private final DelayMeter meter = new DelayMeter();
  private final AtomicReferenceArray<@Nullable Received> reportsByNode;
  private final AtomicLong entryCount = new AtomicLong();
  private final RetryBacklog retryBacklog = new RetryBacklog();
  private volatile OwnLoad ownLoad = OwnLoad.IDLE;
  private volatile @Nullable IssuedGrant issuedGrant;
  private volatile int queueDelayMicros;
  private volatile int partPermille = LoadReport.ALL_PARTS;

  NodeLoads(int ownNode, int nodeCount) {
    this.ownNode = ownNode;
    reportsByNode = new AtomicReferenceArray<>(nodeCount);
  }

  public DelayMeter getMeter() {
    return meter;
  }

  public void publishOwnLoad(
      int delayMicros, int commitMicros, Steering steering, Steering handoff) {
    ownLoad = new OwnLoad(delayMicros, commitMicros, steering, steering.formatHeader(), handoff);
  }

  public RetryBacklog getRetryBacklog() {
    return retryBacklog;
  }

  public OwnLoad getOwnLoad() {
    return ownLoad;
  }

  /** Sets the number of entries that the sequencer has seen. */
  public void publishEntryCount(long count) {
    entryCount.setRelease(count);
  }

  public long getEntryCount() {
    return entryCount.get();
  }

  public void publishBacklog(int newQueueDelayMicros, int newPartPermille) {
    queueDelayMicros = newQueueDelayMicros;
    partPermille = newPartPermille;
  }

  public void publishGrant(@Nullable Grant grant, long nowMicros) {
    issuedGrant = grant == null ? null : new IssuedGrant(grant, nowMicros);
  }

  /** Returns null if this node issues no grants. */
  public @Nullable Grant findOwnGrant(long nowMicros) {
    return issuedGrant instanceof IssuedGrant issued
        ? issued.grant().addAge(nowMicros - issued.atMicros())
        : null;
  }

  public LoadReport createOwnReport(boolean isHealthy, long nowMicros) {
    OwnLoad load = ownLoad;
    return new LoadReport(
        isHealthy,
        queueDelayMicros,
        partPermille,
        load.delayMicros(),
        load.commitMicros(),
        load.handoff(),
        findOwnGrant(nowMicros));
  }

  public void recordReport(int node, LoadReport report, long nowMicros) {
    reportsByNode.setRelease(node, new Received(report, nowMicros));
  }

  /** Returns null if {@code node} has sent nothing to this process. */
  public @Nullable Received findReport(int node) {
    return reportsByNode.get(node);
  }

  /** Returns the latest {@link LoadReport#handoff} of {@code node}, which may be this one. */
  public Steering getHandoff(int node) {
    if (node == ownNode) {
      return ownLoad.handoff();
    }
    return findReport(node) instanceof Received received
        ? received.report().handoff()
        : Steering.NONE;
  }
}
