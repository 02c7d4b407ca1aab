package com.nightjar.skyway.replication;

/**
 * What a process leaves to the next one in memory that a reboot erases. See {@link Resumption}.
 *
 * @param incarnation the incarnation that the next process may continue, or 0
 * @param syncedIncarnation the incarnation of the process that wrote record {@code syncedSequence}
 * @param syncedSequence the last log record that any report of the member has covered
 * @param absentMask the members that were absent for the process, and that it has not heard since
 */
public record RestartRecord(
    long incarnation,
    long syncedIncarnation,
    long syncedSequence,
    int absentMask,
    Heartbeat heartbeat) {
  public static final RestartRecord NONE = new RestartRecord(0, 0, 0, 0, Heartbeat.NONE);

  /** Returns whether the member is continuous, if a process runs at {@code machineMicros}. */
  public boolean isContinuousAt(long machineMicros) {
    long ageMicros = machineMicros - heartbeat.machineMicros();
    return !heartbeat.equals(Heartbeat.NONE)
        && ageMicros >= 0
        && ageMicros < Resumption.MAX_PAUSE_MICROS;
  }

  /** Records that a process runs at {@code machineMicros}, unless the continuity has ended. */
  public RestartRecord advanceHeartbeat(long machineMicros) {
    return isContinuousAt(machineMicros)
        ? new RestartRecord(
            incarnation,
            syncedIncarnation,
            syncedSequence,
            absentMask,
            new Heartbeat(machineMicros, heartbeat.getServiceMicrosAt(machineMicros)))
        : this;
  }

  /**
   * The last time at which a process was voting or {@link MemberState#isContinuous continuous}.
   *
   * @param machineMicros that time by {@link ReplicationEnvironment#getMonotonicMicros}
   * @param serviceMicros that time by the service time of the last voting process
   */
  public record Heartbeat(long machineMicros, long serviceMicros) {
    public static final Heartbeat NONE = new Heartbeat(0, 0);
    public static final long INTERVAL_MICROS = 100_000;

    long getServiceMicrosAt(long laterMachineMicros) {
      return serviceMicros + laterMachineMicros - machineMicros;
    }
  }
}
