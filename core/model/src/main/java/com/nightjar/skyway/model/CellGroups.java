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
  private static final int RESERVATION_INDEX = 2;

  // The words of a reservation.
  private static final int LAYER_MASK = 0;
  private static final int START_SECONDS = 1;
  private static final int END_SECONDS = 2;

  private static final int ROW_SIZE = 3;

  private long[] groups = new long[INITIAL_CAPACITY * ROW_SIZE];
  private long[] reservations = new long[INITIAL_CAPACITY * ROW_SIZE];
  private int groupCount;
  private int resolution;

  public int getGroupCount() {
    return groupCount;
  }

  public int getResolution() {
    return resolution;
  }

  /** Returns the common bits of the paths of the group's cells. */
  public long getPrefix(int group) {
    return groups[group * ROW_SIZE + PREFIX];
  }

  /** Returns one bit for the last {@link #GROUP_BITS} bits of each cell's path. */
  public long getMask(int group) {
    return groups[group * ROW_SIZE + MASK];
  }

  /** Returns the argument of the methods below. */
  public int getReservationIndex(int group) {
    return (int) groups[group * ROW_SIZE + RESERVATION_INDEX];
  }

  public long getLayerMask(int reservationIndex) {
    return reservations[reservationIndex * ROW_SIZE + LAYER_MASK];
  }

  /** Returns the start of the window, rounded down. */
  public long getStartSeconds(int reservationIndex) {
    return reservations[reservationIndex * ROW_SIZE + START_SECONDS];
  }

  /** Returns the end of the window, rounded up. */
  public long getEndSeconds(int reservationIndex) {
    return reservations[reservationIndex * ROW_SIZE + END_SECONDS];
  }

  void startPlan(int cellResolution) {
    resolution = cellResolution;
    groupCount = 0;
  }

  void addGroup(long prefix, long mask, int reservationIndex) {
    int offset = groupCount++ * ROW_SIZE;
    if (offset == groups.length) {
      growArrays();
    }
    long[] words = groups;
    words[offset + PREFIX] = prefix;
    words[offset + MASK] = mask;
    words[offset + RESERVATION_INDEX] = reservationIndex;
  }

  /** Follows the reservation's groups, of which there is at least one. */
  void setReservation(int reservationIndex, long layerMask, long startSeconds, long endSeconds) {
    long[] words = reservations;
    words[reservationIndex * ROW_SIZE + LAYER_MASK] = layerMask;
    words[reservationIndex * ROW_SIZE + START_SECONDS] = startSeconds;
    words[reservationIndex * ROW_SIZE + END_SECONDS] = endSeconds;
  }

  private void growArrays() {
    groups = Arrays.copyOf(groups, 2 * groups.length);
    reservations = Arrays.copyOf(reservations, groups.length);
  }
}
