package com.nightjar.skyway.model;

import java.util.Arrays;

/**
 * The reservations of the last plan that {@link PlanCodec#decodeEffects} decoded into it, in reused
 * arrays. A <em>group</em> is the cells of one reservation whose {@link Cells#getPath} differs only
 * in the last {@link #GROUP_BITS} bits. The groups of a reservation are consecutive and rising.
 */
public final class CellGroups {
  public static final int GROUP_BITS = 6;

  private static final int INITIAL_CAPACITY = 16;

  // The words of a group.
  private static final int PREFIX = 0;
  private static final int MASK = 1;
  private static final int GROUP_SIZE = 2;

  // The words of a reservation.
  private static final int END_GROUP = 0;
  private static final int LAYER_MASK = 1;
  private static final int START_SECONDS = 2;
  private static final int END_SECONDS = 3;
  private static final int RESERVATION_SIZE = 4;

  private long[] groups = new long[INITIAL_CAPACITY * GROUP_SIZE];
  private long[] reservations = new long[INITIAL_CAPACITY * RESERVATION_SIZE];
  private int groupCount;
  private int reservationCount;
  private int resolution;

  public int getGroupCount() {
    return groupCount;
  }

  public int getReservationCount() {
    return reservationCount;
  }

  public int getResolution() {
    return resolution;
  }

  /** Returns the common bits of the paths of the group's cells. */
  public long getPrefix(int group) {
    return groups[group * GROUP_SIZE + PREFIX];
  }

  /** Returns one bit for the last {@link #GROUP_BITS} bits of each cell's path. */
  public long getMask(int group) {
    return groups[group * GROUP_SIZE + MASK];
  }

  /** Returns the group after the reservation's last, which is the next reservation's first. */
  public int getEndGroup(int reservationIndex) {
    return (int) reservations[reservationIndex * RESERVATION_SIZE + END_GROUP];
  }

  public long getLayerMask(int reservationIndex) {
    return reservations[reservationIndex * RESERVATION_SIZE + LAYER_MASK];
  }

  /** Returns the start of the window, rounded down. */
  public long getStartSeconds(int reservationIndex) {
    return reservations[reservationIndex * RESERVATION_SIZE + START_SECONDS];
  }

  /** Returns the end of the window, rounded up. */
  public long getEndSeconds(int reservationIndex) {
    return reservations[reservationIndex * RESERVATION_SIZE + END_SECONDS];
  }

  void startPlan(int cellResolution) {
    resolution = cellResolution;
    groupCount = 0;
    reservationCount = 0;
  }

  void addGroup(long prefix, long mask) {
    int offset = groupCount++ * GROUP_SIZE;
    if (offset == groups.length) {
      groups = Arrays.copyOf(groups, 2 * offset);
    }
    groups[offset + PREFIX] = prefix;
    groups[offset + MASK] = mask;
  }

  /** Follows the reservation's groups, of which there is at least one. */
  void addReservation(long layerMask, long startSeconds, long endSeconds) {
    int offset = reservationCount++ * RESERVATION_SIZE;
    if (offset == reservations.length) {
      reservations = Arrays.copyOf(reservations, 2 * offset);
    }
    long[] words = reservations;
    words[offset + END_GROUP] = groupCount;
    words[offset + LAYER_MASK] = layerMask;
    words[offset + START_SECONDS] = startSeconds;
    words[offset + END_SECONDS] = endSeconds;
  }
}
