package com.nightjar.skyway.engine.index;

import java.util.Arrays;
import java.util.List;

/** Collects resources by bucket, and writes one {@link Area} for each bucket to a shared buffer. */
public final class AreaBuilder {
  private static final int MIN_BUFFER_SIZE = 128;
  private static final int MAX_BUFFER_SIZE = 1 << 14;
  private static final int MIN_DRAFT_COUNT = 8;

  /** The arrays that one large plan has grown are not kept. */
  private static final int MAX_RETAINED_DRAFT_COUNT = 128;

  private static final int SLOTS_PER_DRAFT = 8;

  // A draft is an area's header, its slot in the hash table, and a mask for each lane.
  private static final int SLOT = Area.HEADER_SIZE;
  private static final int MASKS = SLOT + 1;
  private static final int DRAFT_SIZE = MASKS + Lanes.LANE_COUNT;

  private final Tiles tiles;
  private long[] drafts = new long[MIN_DRAFT_COUNT * DRAFT_SIZE];

  /** An open-addressing table of the offsets after the drafts. An empty slot is 0. */
  private int[] slots = new int[MIN_DRAFT_COUNT * SLOTS_PER_DRAFT];

  private int draftCount;
  private int currentDraft;
  private long[] buffer = new long[MIN_BUFFER_SIZE];
  private int bufferOffset;

  public AreaBuilder(Tiles tiles) {
    this.tiles = tiles;
  }

  /** Names the bucket to which the next resources are added. */
  public AreaBuilder startArea(long tile, int band, long period) {
    long key = Area.createBucketKey(tile, band);
    int slot = findSlot(key, period);
    currentDraft = slots[slot] == 0 ? addDraft(key, period, slot) : slots[slot] - DRAFT_SIZE;
    return this;
  }

  /** Adds {@code mask} in the bucket's part of the layers and of the slots [startSlot, endSlot). */
  public AreaBuilder addResources(long mask, long layerMask, long startSlot, long endSlot) {
    int band = Area.getKeyBand(drafts[currentDraft + Area.BUCKET_KEY]);
    int slotMask = Tiles.getSlotMask(getPeriod(currentDraft), startSlot, endSlot);
    return addLanes(mask, Lanes.createLaneSet(band, layerMask, slotMask));
  }

  /** Returns the resources of {@code masks}, by the index of a lane in {@code area}. */
  public Area buildSubset(Area area, long[] masks) {
    startArea(area.getTile(), area.getBand(), area.getPeriod());
    for (int index = 0; index < area.getLaneCount(); index++) {
      addLanes(masks[index], (long) Long.signum(masks[index]) << area.getLane(index));
    }
    return buildArea();
  }

  /** Returns the area of the only bucket, and empties the builder. */
  public Area buildArea() {
    draftCount = 0;
    return writeArea(0);
  }

  /** Adds {@code mask} in each of {@code lanes}. */
  AreaBuilder addLanes(long mask, long lanes) {
    long[] words = drafts;
    int draft = currentDraft;
    words[draft + Area.LANES] |= lanes;
    words[draft + Area.UNION_MASK] |= mask;
    for (long rest = lanes; rest != 0; rest &= rest - 1) {
      words[draft + MASKS + Long.numberOfTrailingZeros(rest)] |= mask;
    }
    return this;
  }

  int getAreaCount() {
    return draftCount;
  }

  /** Adds the areas of all buckets to {@code output}, and empties the builder. */
  void buildAreas(List<Area> output) {
    for (int index = 0; index < draftCount; index++) {
      output.add(writeArea(index * DRAFT_SIZE));
    }
    draftCount = 0;
    if (drafts.length > MAX_RETAINED_DRAFT_COUNT * DRAFT_SIZE) {
      resizeDrafts(MIN_DRAFT_COUNT);
    }
  }

  /** Lets the next areas overwrite all earlier ones. */
  void recycleBuffer() {
    bufferOffset = 0;
  }

  private long getPeriod(int draft) {
    return drafts[draft + Area.PERIOD_AND_ZONE] >> Integer.SIZE;
  }

  private int findSlot(long key, long period) {
    int slotMask = slots.length - 1;
    int slot = RowTable.hashKey(key + (period << Integer.SIZE), slotMask);
    for (; slots[slot] != 0; slot = (slot + 1) & slotMask) {
      int draft = slots[slot] - DRAFT_SIZE;
      if (((drafts[draft + Area.BUCKET_KEY] ^ key) | (getPeriod(draft) ^ period)) == 0) {
        break;
      }
    }
    return slot;
  }

  private int addDraft(long key, long period, int slot) {
    int draft = draftCount++ * DRAFT_SIZE;
    drafts[draft + Area.BUCKET_KEY] = key;
    drafts[draft + Area.PERIOD_AND_ZONE] =
        period << Integer.SIZE | tiles.getCoarseZone(Area.getKeyTile(key));
    drafts[draft + Area.LANES] = 0;
    drafts[draft + Area.UNION_MASK] = 0;
    drafts[draft + SLOT] = slot;
    slots[slot] = draft + DRAFT_SIZE;
    if (draft + DRAFT_SIZE == drafts.length) {
      resizeDrafts(2 * draftCount);
    }
    return draft;
  }

  private void resizeDrafts(int capacity) {
    drafts = Arrays.copyOf(drafts, capacity * DRAFT_SIZE);
    slots = new int[capacity * SLOTS_PER_DRAFT];
    for (int draft = 0; draft < draftCount * DRAFT_SIZE; draft += DRAFT_SIZE) {
      int slot = findSlot(drafts[draft + Area.BUCKET_KEY], getPeriod(draft));
      drafts[draft + SLOT] = slot;
      slots[slot] = draft + DRAFT_SIZE;
    }
  }

  /** Moves a draft to the buffer, and leaves its masks 0. */
  private Area writeArea(int draft) {
    if (bufferOffset + Area.HEADER_SIZE + Lanes.LANE_COUNT > buffer.length) {
      buffer = new long[Math.min(2 * buffer.length, MAX_BUFFER_SIZE)];
      bufferOffset = 0;
    }
    long[] words = drafts;
    long[] output = buffer;
    Area area = new Area(output, bufferOffset);
    int offset = bufferOffset;
    for (int index = 0; index < Area.HEADER_SIZE; index++) {
      output[offset++] = words[draft + index];
    }
    for (long rest = words[draft + Area.LANES]; rest != 0; rest &= rest - 1) {
      int lane = Long.numberOfTrailingZeros(rest);
      output[offset++] = Lanes.createWord(lane, words[draft + MASKS + lane]);
      words[draft + MASKS + lane] = 0;
    }
    bufferOffset = offset;
    slots[(int) words[draft + SLOT]] = 0;
    return area;
  }
}
