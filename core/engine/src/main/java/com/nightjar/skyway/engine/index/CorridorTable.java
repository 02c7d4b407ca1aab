package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.LongArrayList;

/** The corridors that contain cells of each tile. It is immutable and thread-safe. */
public final class CorridorTable {
  /** Receives the cells of one tile that lie in the corridor of {@code corridorBit}. */
  interface CorridorVisitor {
    void visitCorridor(Area area, long cellMask, long corridorTile, long corridorBit);
  }

  // The words of a row: the tile's cells in any corridor, and its range of the corridor words.
  private static final int CELL_MASK = 0;
  private static final int START_OFFSET = 1;
  private static final int END_OFFSET = 2;
  private static final int ROW_SIZE = 3;

  /** The words of one corridor in one tile, in the order of the visitor's parameters. */
  private static final int CORRIDOR_SIZE = 3;

  private static final int FILTER_SIZE = 1 << 16;

  /** The row of a hash that several names have. */
  private static final long AMBIGUOUS = -1;

  private final RowTable rows = new RowTable(new WordArena(), ROW_SIZE);
  private final long[] corridorWords;

  /** By {@link #hashName}, a corridor's network in the upper half and its index in the lower. */
  private final RowTable nameRows = new RowTable(new WordArena(), 1);

  /** One bit for each hash of a tile with a row. It saves the other tiles a cache miss. */
  private final BitSet corridorTiles = new BitSet(FILTER_SIZE);

  public CorridorTable(AirspaceConfig config, Tiles tiles) {
    Map<Long, LongArrayList> wordsByTile = new TreeMap<>();
    for (int network = 0; network < config.corridorNetworks().size(); network++) {
      List<AirspaceConfig.Corridor> corridors = config.corridorNetworks().get(network).corridors();
      for (int index = 0; index < corridors.size(); index++) {
        long corridorTile = Tiles.getCorridorTile(network, index);
        long corridorBit = Tiles.getCorridorBit(index);
        long nameHash = hashName(corridors.get(index).name());
        long word =
            nameRows.findRow(nameHash) == RowTable.MISSING
                ? (long) network << Integer.SIZE | index
                : AMBIGUOUS;
        nameRows.setWord(nameRows.getOrCreateRow(nameHash), word);
        tiles
            .groupCells(corridors.get(index).cells())
            .forEachLong((tile, mask) -> {
              corridorTiles.set(RowTable.hashKey(tile, FILTER_SIZE - 1));
              int row = rows.getOrCreateRow(tile);
              rows.setWord(row + CELL_MASK, rows.getWord(row + CELL_MASK) | mask);
              wordsByTile
                  .computeIfAbsent(tile, _ -> new LongArrayList())
                  .addAll(List.of(mask, corridorTile, corridorBit));
            });
      }
    }
    LongArrayList allWords = new LongArrayList();
    wordsByTile.forEach((tile, words) -> {
      rows.setWord(rows.findRow(tile) + START_OFFSET, allWords.size());
      allWords.addAll(words);
      rows.setWord(rows.findRow(tile) + END_OFFSET, allWords.size());
    });
    corridorWords = allWords.toLongArray();
  }

  /** Is {@link Airspace#getCorridor} for a valid name, with one cache miss instead of five. */
  Airspace.CorridorIndex getCorridor(String name, Airspace airspace) {
    int row = nameRows.findRow(hashName(name));
    long word = row == RowTable.MISSING ? AMBIGUOUS : nameRows.getWord(row);
    return word == AMBIGUOUS
        ? airspace.getCorridor(name)
        : new Airspace.CorridorIndex((int) (word >>> Integer.SIZE), (int) word);
  }

  /** Loads what {@link #visitCorridors} reads first for {@code tile}, and returns any value. */
  long prefetchTile(long tile) {
    return mayHaveRow(tile) ? rows.prefetchRow(tile) : 0;
  }

  /** Visits the corridors that contain a cell of {@code area}. */
  void visitCorridors(Area area, CorridorVisitor visitor) {
    int row = findRow(area.getTile());
    if (row == RowTable.MISSING || (rows.getWord(row + CELL_MASK) & area.getUnionMask()) == 0) {
      return;
    }
    int endOffset = (int) rows.getWord(row + END_OFFSET);
    for (int offset = (int) rows.getWord(row + START_OFFSET);
        offset < endOffset;
        offset += CORRIDOR_SIZE) {
      if ((corridorWords[offset] & area.getUnionMask()) != 0) {
        visitor.visitCorridor(
            area, corridorWords[offset], corridorWords[offset + 1], corridorWords[offset + 2]);
      }
    }
  }

  /** Uses FNV-1a. */
  private static long hashName(String name) {
    long hash = 0xcbf29ce484222325L;
    for (int index = 0; index < name.length(); index++) {
      hash = (hash ^ name.charAt(index)) * 0x100000001b3L;
    }
    return hash & Long.MAX_VALUE;
  }

  private int findRow(long tile) {
    return mayHaveRow(tile) ? rows.findRow(tile) : RowTable.MISSING;
  }

  /** Returns false only if no corridor has a cell in {@code tile}. */
  boolean mayHaveRow(long tile) {
    return corridorTiles.get(RowTable.hashKey(tile, FILTER_SIZE - 1));
  }
}
