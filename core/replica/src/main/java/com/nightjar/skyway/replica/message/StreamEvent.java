package com.nightjar.skyway.replica.message;

/** What the sequencer tells a partition about the streams. */
public sealed interface StreamEvent {
  /**
   * An entry that touches the partition and may commit. Later events name it by {@code entryId}.
   */
  record EntrySeen(long entryId, long position, EntryPayload payload) implements StreamEvent {}

  record EntryCommitted(long entryId) implements StreamEvent {}

  record EntryDiscarded(long entryId) implements StreamEvent {}

  record WatermarkAdvanced(int stream, long position) implements StreamEvent {}

  record SnapshotRequired(int region, long position) implements StreamEvent {}
}
