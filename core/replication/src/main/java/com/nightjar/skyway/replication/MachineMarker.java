package com.nightjar.skyway.replication;

/**
 * A value that outlives a reboot and the member's disk, but never leaves its machine. While one
 * process runs, no other can read or write it. See {@link MachineTracker}.
 */
public interface MachineMarker {
  /** Returns the stored machine incarnation, or 0. A lost or earlier value is always safe. */
  long readIncarnation();

  void storeIncarnation(long incarnation);

  /** Returns a marker that is empty at first, and that lasts as long as the returned object. */
  static MachineMarker createInMemory() {
    return new MachineMarker() {
      private long storedIncarnation;

      @Override
      public long readIncarnation() {
        return storedIncarnation;
      }

      @Override
      public void storeIncarnation(long incarnation) {
        storedIncarnation = incarnation;
      }
    };
  }
}
