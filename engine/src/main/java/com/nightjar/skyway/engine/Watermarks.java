package com.nightjar.skyway.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The streams' watermarks and quiet promises. A coarse zone is <em>closed</em> at a position when
 * no stream can add another attempt there at or below it.
 */
final class Watermarks {
  /** One coarse zone's highest promise from each stream, cached between changes of the promises. */
  final class ZonePromises {
    private final int coarseZone;
    private final long[] positions = new long[watermarks.length];
    private final long[] cachedVersions = new long[watermarks.length];

    private ZonePromises(int coarseZone) {
      this.coarseZone = coarseZone;
    }

    long getClosedPosition() {
      long closedPosition = Long.MAX_VALUE;
      for (int stream = 0; stream < watermarks.length; stream++) {
        if (cachedVersions[stream] != promiseVersions[stream]) {
          cachedVersions[stream] = promiseVersions[stream];
          for (Promise promise : promisesByStream.get(stream)) {
            if (promise.position > positions[stream]
                && Arrays.binarySearch(promise.activeCoarseZones, coarseZone) < 0) {
              positions[stream] = promise.position;
            }
          }
        }
        closedPosition = Math.min(closedPosition, Math.max(watermarks[stream], positions[stream]));
      }
      return closedPosition;
    }
  }

  private static final class Promise {
    final long position;
    final int[] activeCoarseZones;

    Promise(long position, int[] activeCoarseZones) {
      this.position = position;
      this.activeCoarseZones = activeCoarseZones;
    }
  }

  private final long[] watermarks;
  private final long[] promiseVersions;
  private final List<List<Promise>> promisesByStream = new ArrayList<>();

  Watermarks(int streamCount) {
    watermarks = new long[streamCount];
    promiseVersions = new long[streamCount];
    for (int stream = 0; stream < streamCount; stream++) {
      promisesByStream.add(new ArrayList<>());
    }
  }

  void advanceWatermark(int stream, long position) {
    watermarks[stream] = Math.max(watermarks[stream], position);
  }

  void advanceAllWatermarks(long position) {
    for (int stream = 0; stream < watermarks.length; stream++) {
      advanceWatermark(stream, position);
    }
  }

  /** Adds a promise, and forgets those that it or the watermark makes redundant. */
  void addPromise(int stream, long position, int[] activeCoarseZones) {
    List<Promise> promises = promisesByStream.get(stream);
    promises.removeIf(promise ->
        promise.position <= watermarks[stream]
            || (promise.position <= position
                && Arrays.equals(promise.activeCoarseZones, activeCoarseZones)));
    promises.add(new Promise(position, activeCoarseZones.clone()));
    promiseVersions[stream]++;
  }

  /** Returns the position at which every zone is closed. */
  long getClosedPosition() {
    long closedPosition = Long.MAX_VALUE;
    for (long watermark : watermarks) {
      closedPosition = Math.min(closedPosition, watermark);
    }
    return closedPosition;
  }

  ZonePromises createZonePromises(int coarseZone) {
    return new ZonePromises(coarseZone);
  }
}
