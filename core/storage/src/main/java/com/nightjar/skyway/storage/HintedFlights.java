package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.ZoneHints;
import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayList;

/**
 * The plans of a batch that have {@link ZoneHints}, in position order, with what their terms need.
 */
final class HintedFlights {
  // The words of a flight.
  private static final int POSITION = 0;
  private static final int OPERATOR_HASH = 1;
  private static final int DAY_AND_HOME_ZONE = 2;
  private static final int HINT = 3;
  private static final int FLIGHT_SIZE = 4;

  private final LongArrayList words = new LongArrayList();

  void addFlight(long position, long operatorHash, long endSeconds, int homeZone, long hint) {
    words.addLong(position);
    words.addLong(operatorHash);
    words.addLong(IndexTerm.getDay(endSeconds - 1) << Integer.SIZE | homeZone);
    words.addLong(hint);
  }

  /** Returns whether there is a flight at {@code index}, and it has {@code position}. */
  boolean hasPosition(int index, long position) {
    return index * FLIGHT_SIZE < words.size() && getWord(index, POSITION) == position;
  }

  /** Is {@link TermExtractor#visitKeys} for the flight at {@code index}. */
  long visitKeys(int index, LongConsumer visitor) {
    long operatorKey = IndexTerm.getOperatorKey(getWord(index, OPERATOR_HASH));
    long day = getWord(index, DAY_AND_HOME_ZONE) >> Integer.SIZE;
    int homeZone = (int) getWord(index, DAY_AND_HOME_ZONE);
    int secondZone = ZoneHints.getSecondZone(getWord(index, HINT));
    int thirdZone = ZoneHints.getThirdZone(getWord(index, HINT));
    visitor.accept(operatorKey);
    visitor.accept(
        IndexTerm.getDayKey(IndexTerm.getOperatorFlightsKey(getWord(index, OPERATOR_HASH)), day));
    visitor.accept(IndexTerm.getDayKey(IndexTerm.getFlightsKey(homeZone), day));
    if (secondZone != homeZone) {
      visitor.accept(IndexTerm.getDayKey(IndexTerm.getFlightsKey(secondZone), day));
    }
    if (thirdZone != homeZone) {
      visitor.accept(IndexTerm.getDayKey(IndexTerm.getFlightsKey(thirdZone), day));
    }
    return operatorKey;
  }

  void clearFlights() {
    words.clear();
  }

  private long getWord(int index, int field) {
    return words.getLong(index * FLIGHT_SIZE + field);
  }
}
