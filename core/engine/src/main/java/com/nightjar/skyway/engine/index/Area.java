package com.nightjar.skyway.engine.index;

import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A set of resources in one bucket, as disjoint {@link Boxes}. Only its {@link AreaBuilder} changes
 * it. Exact checks read it lane by lane, for which it computes masks on first use.
 */
public final class Area {
  private static final int BAND_BITS = 4;
  private static final int INITIAL_BOX_CAPACITY = 4;

  /** An unfinished area with more boxes, or with overlapping ones, has {@link #draftMasks}. */
  private static final int MAX_DRAFT_BOX_COUNT = 16;

  private static final int MAX_SPARE_COUNT = 16;

  static final Area EMPTY = new Area(new ArrayDeque<>(0));

  private final ArrayDeque<long[]> spareMasks;
  private long bucketKey;
  private long period;
  private long lanes;
  private long unionMask;
  private long[] boxes = new long[INITIAL_BOX_CAPACITY];
  private int boxCount;

  /** By lane, the resources that {@link #finishArea} converts to boxes. */
  private long @Nullable [] draftMasks;

  private long @Nullable [] laneMasks;

  /**
   * The area's slot in its builder's table, and later that of its bucket at the last prefetch,
   * which saves a second probe sequence.
   */
  int slotHint;

  /**
   * {@code spareMasks} has arrays of zeros for {@link #draftMasks}. Only a builder's areas use it.
   */
  Area(ArrayDeque<long[]> spareMasks) {
    this.spareMasks = spareMasks;
  }

  /** Returns the key of a bucket within its period. */
  static long createBucketKey(long tile, int band) {
    return tile << BAND_BITS | band;
  }

  static long getKeyTile(long bucketKey) {
    return bucketKey >>> BAND_BITS;
  }

  static int getKeyBand(long bucketKey) {
    return (int) bucketKey & ((1 << BAND_BITS) - 1);
  }

  public long getTile() {
    return getKeyTile(getBucketKey());
  }

  public int getBand() {
    return getKeyBand(getBucketKey());
  }

  public long getPeriod() {
    return period;
  }

  /** Returns the number of lanes with resources. The methods below take an index under it. */
  public int getLaneCount() {
    return Long.bitCount(getLanes());
  }

  public int getLane(int index) {
    return Long.numberOfTrailingZeros(Long.expand(1L << index, getLanes()));
  }

  public long getMask(int index) {
    if (laneMasks == null) {
      laneMasks = computeLaneMasks();
    }
    return laneMasks[index];
  }

  public long getSlot(int index) {
    return Tiles.getStartSlot(getPeriod()) + LayerSlots.getSlotOffset(getLane(index));
  }

  public int getLayer(int index) {
    return LayerSlots.getLayer(getBand(), getLane(index));
  }

  /** Returns the resources of any lane. */
  public long getUnionMask() {
    return unionMask;
  }

  public long getStartSlot() {
    return Tiles.getStartSlot(getPeriod())
        + Integer.numberOfTrailingZeros(LayerSlots.getSlotMask(getLanes()));
  }

  public long getEndSlot() {
    return Tiles.getStartSlot(getPeriod())
        + Integer.SIZE
        - Integer.numberOfLeadingZeros(LayerSlots.getSlotMask(getLanes()));
  }

  long getBucketKey() {
    return bucketKey;
  }

  /** Returns one bit for each lane with resources. */
  public long getLanes() {
    return lanes;
  }

  /** Inverts {@link #getLane}. */
  public int getLaneIndex(int lane) {
    return Long.bitCount(getLanes() & ((1L << lane) - 1));
  }

  /** Returns the number of (cell, layer, slot) triples, which is 0 for corridors. */
  public int countTriples() {
    int tripleCount = 0;
    for (int index = 0; index < boxCount; index++) {
      tripleCount +=
          Long.bitCount(Boxes.getMask(getBox(index)))
              * Long.bitCount(Boxes.getLanes(getBox(index)));
    }
    return Tiles.isCorridorTile(getTile()) ? 0 : tripleCount;
  }

  int getBoxCount() {
    return boxCount;
  }

  long getBox(int index) {
    return boxes[index];
  }

  /** Returns an array that starts with the boxes. */
  long[] getBoxes() {
    return boxes;
  }

  /** Returns an equal area that its builder does not reuse. */
  Area copyArea() {
    Area copy = new Area(spareMasks);
    copy.resetArea(bucketKey, period);
    copy.lanes = lanes;
    copy.unionMask = unionMask;
    copy.boxes = Arrays.copyOf(boxes, boxCount);
    copy.boxCount = boxCount;
    return copy;
  }

  void resetArea(long newBucketKey, long newPeriod) {
    bucketKey = newBucketKey;
    period = newPeriod;
    lanes = 0;
    unionMask = 0;
    boxCount = 0;
    laneMasks = null;
  }

  /** Adds a box that may overlap earlier ones. {@link #finishArea} precedes the next read. */
  void addBox(long box) {
    long boxLanes = Boxes.getLanes(box);
    // One test of both sets has one branch to predict, and it is rarely taken.
    boolean mayOverlap = (Long.signum(box & unionMask) & Long.signum(boxLanes & lanes)) != 0;
    if (draftMasks != null
        || boxCount >= MAX_DRAFT_BOX_COUNT
        || (mayOverlap && isOverlapping(box))) {
      addToMasks(getOrCreateDraftMasks(), box);
    } else {
      appendBox(box);
    }
    lanes |= boxLanes;
    unionMask |= Boxes.getMask(box);
  }

  /** Makes the boxes disjoint, and no more than the lanes. */
  void finishArea() {
    if (draftMasks != null || boxCount > getLaneCount()) {
      long[] masks = getOrCreateDraftMasks();
      convertMasksToBoxes(masks);
      draftMasks = null;
      if (spareMasks.size() < MAX_SPARE_COUNT) {
        Arrays.fill(masks, 0);
        spareMasks.push(masks);
      }
    }
  }

  private void appendBox(long box) {
    if (boxCount == boxes.length) {
      boxes = Arrays.copyOf(boxes, 2 * boxCount);
    }
    boxes[boxCount++] = box;
  }

  private boolean isOverlapping(long box) {
    for (int index = 0; index < boxCount; index++) {
      if (Boxes.isOverlapping(boxes[index], Boxes.getMask(box), Boxes.getLanes(box))) {
        return true;
      }
    }
    return false;
  }

  private long[] getOrCreateDraftMasks() {
    if (draftMasks == null) {
      draftMasks = spareMasks.isEmpty() ? new long[LayerSlots.LANE_COUNT] : spareMasks.pop();
      for (int index = 0; index < boxCount; index++) {
        addToMasks(draftMasks, boxes[index]);
      }
    }
    return draftMasks;
  }

  private static void addToMasks(long[] masks, long box) {
    for (long rest = Boxes.getLanes(box); rest != 0; rest &= rest - 1) {
      masks[Long.numberOfTrailingZeros(rest)] |= Boxes.getMask(box);
    }
  }

  /** Replaces the boxes by one for each range of slots with equal masks in one layer. */
  private void convertMasksToBoxes(long[] masks) {
    boxCount = 0;
    for (long rest = lanes; rest != 0; ) {
      int firstLane = Long.numberOfTrailingZeros(rest);
      int endLane = firstLane;
      do {
        rest &= rest - 1;
        endLane++;
      } while (LayerSlots.getSlotOffset(endLane) != 0
          && Long.numberOfTrailingZeros(rest) == endLane
          && masks[endLane] == masks[firstLane]);
      appendBox(Boxes.createLaneBox(masks[firstLane], firstLane, endLane - firstLane));
    }
  }

  private long[] computeLaneMasks() {
    long[] masks = new long[getLaneCount()];
    for (int index = 0; index < boxCount; index++) {
      long box = getBox(index);
      for (long rest = Boxes.getLanes(box); rest != 0; rest &= rest - 1) {
        masks[getLaneIndex(Long.numberOfTrailingZeros(rest))] |= Boxes.getMask(box);
      }
    }
    return masks;
  }
}
