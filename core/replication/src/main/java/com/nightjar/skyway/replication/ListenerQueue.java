package com.nightjar.skyway.replication;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Defers the listener's callbacks until the protocol's state is consistent, so that a callback may
 * call back into the member.
 */
final class ListenerQueue {
  private enum EventKind {
    SEEN,
    COMMITTED,
    DISCARDED,
    WATERMARK
  }

  private record Event(EventKind kind, int stream, long position, @Nullable LogEntry entry) {}

  private final ReplicationListener<Object> listener;
  private final MemberState member;
  private final ArrayDeque<Event> events = new ArrayDeque<>();
  private final long[] deliveredWatermarks;
  private long missingPrefixPosition;
  private boolean isDelivering;

  @SuppressWarnings("unchecked") // Every handle that the listener receives is one that it returned.
  ListenerQueue(ReplicationListener<?> listener, MemberState member) {
    this.listener = (ReplicationListener<Object>) listener;
    this.member = member;
    this.deliveredWatermarks = new long[member.memberCount];
  }

  /** Records that the local log has dropped entries up to {@code position}. */
  void requireStoredPosition(long position) {
    missingPrefixPosition = Math.max(missingPrefixPosition, position);
  }

  /** Returns the position that the plan store must reach before any watermark holds here. */
  long getRequiredPosition() {
    return Math.max(missingPrefixPosition, member.originPosition);
  }

  boolean isStoreComplete() {
    return member.releasedPosition >= getRequiredPosition();
  }

  void addSeen(int stream, LogEntry entry) {
    events.add(new Event(EventKind.SEEN, stream, entry.position, entry));
  }

  void addCommitted(int stream, LogEntry entry) {
    events.add(new Event(EventKind.COMMITTED, stream, entry.position, entry));
  }

  void addDiscarded(int stream, LogEntry entry) {
    events.add(new Event(EventKind.DISCARDED, stream, entry.position, entry));
  }

  void addWatermark(int stream, long position) {
    events.add(new Event(EventKind.WATERMARK, stream, position, null));
  }

  /** Reports {@code entry} at once. An entry may always be seen ahead of the queued events. */
  void deliverSeen(int stream, LogEntry entry) {
    if (entry.position > member.releasedPosition) {
      entry.handle = listener.onEntrySeen(stream, entry.position, entry.payload);
    }
  }

  /** Delivers the queued events, unless a callback of this queue is already running. */
  void deliverEvents() {
    if (isDelivering) {
      return;
    }
    isDelivering = true;
    try {
      for (Event event = events.poll(); event != null; event = events.poll()) {
        deliverEvent(event);
      }
    } finally {
      isDelivering = false;
    }
  }

  private void deliverEvent(Event event) {
    int stream = event.stream();
    LogEntry entry = event.entry();
    if (entry == null) {
      if (event.position() > deliveredWatermarks[stream] && isStoreComplete()) {
        deliveredWatermarks[stream] = event.position();
        listener.onWatermark(stream, event.position());
      }
    } else if (event.kind() == EventKind.SEEN) {
      deliverSeen(stream, entry);
    } else if (entry.handle != null) {
      Object handle = entry.handle;
      entry.handle = null;
      if (event.kind() == EventKind.COMMITTED) {
        listener.onEntryCommitted(handle);
      } else {
        listener.onEntryDiscarded(handle);
      }
    }
  }
}
