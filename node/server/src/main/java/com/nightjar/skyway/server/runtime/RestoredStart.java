package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replication.ReplicationStatus;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.cluster.NodeDirectory;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/**
 * The position at which the first nodes of a restored cluster were launched. Only its predecessor
 * issued lower ones, whatever the clock of the restore showed. Nodes pass it on. Thread-safe.
 */
final class RestoredStart {
  /** A node asks its peers in this many checks after it has begun to vote. */
  private static final int POLL_COUNT = 40;

  private final long launchNanos = System.nanoTime();
  private final NodeDirectory directory;
  private final Lineage restoredLineage;
  private final long originPosition;
  private volatile Lineage lineage;
  private long position = Positions.ORIGIN;
  private long storedPosition;
  private int remainingPollCount;

  RestoredStart(ClusterDirectory cluster, NodeDirectory directory) throws IOException {
    this.directory = directory;
    restoredLineage = cluster.getLineage();
    lineage = restoredLineage;
    originPosition = cluster.getOrigin().position();
    remainingPollCount = lineage.lostRanges().isEmpty() ? 0 : POLL_COUNT;
    storedPosition = directory.readStartPosition();
    addPosition(storedPosition);
  }

  Lineage getLineage() {
    return lineage;
  }

  /** Returns the origin while the position is unknown. */
  synchronized long getPosition() {
    return position;
  }

  /** Keeps the lowest position, because one shard can start before another's nodes are launched. */
  synchronized void addPosition(long other) {
    if (other != Positions.ORIGIN && (position == Positions.ORIGIN || other < position)) {
      position = other;
      lineage = restoredLineage.extendLoss(originPosition, other);
    }
  }

  /** Adds this node's launch if it preceded the first start of the group with {@code status}. */
  void addOwnLaunch(ReplicationStatus status) {
    if (status.recovery().isFounder()
        && !restoredLineage.lostRanges().isEmpty()
        && getPosition() == Positions.ORIGIN) {
      long elapsedMicros = TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - launchNanos);
      addPosition(Positions.createPosition(status.serviceMicros() - elapsedMicros, 0));
    }
  }

  /** Stores a changed position, and returns whether to ask the peers. One thread calls it. */
  boolean storePosition(boolean isVoting) throws IOException {
    long current = getPosition();
    if (current != storedPosition) {
      directory.writeStartPosition(current);
      storedPosition = current;
    }
    if (isVoting && remainingPollCount > 0) {
      remainingPollCount--;
    }
    return remainingPollCount > 0;
  }
}
