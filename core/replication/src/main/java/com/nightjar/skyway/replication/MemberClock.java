package com.nightjar.skyway.replication;

/** A member's clocks: the monotonic clock for timeouts, the service time and the position clock. */
final class MemberClock {
  final ServiceClock service;
  final PositionClock position;
  final QuorumFloor floor;

  private final ReplicationEnvironment environment;
  private final long originMicros;
  private long nowMicros;

  MemberClock(ReplicationEnvironment environment, MemberState member) {
    this.environment = environment;
    this.originMicros = environment.getMonotonicMicros() - 1;
    this.nowMicros = 1;
    long offsetMicros = environment.getWallClockMicros() - nowMicros;
    this.service = new ServiceClock(offsetMicros);
    this.position = new PositionClock();
    this.floor = new QuorumFloor(member.memberCount, member.majority);
    position.startClock(nowMicros, offsetMicros);
  }

  /** Reads the monotonic clock. Each call into the member reads it once. */
  void updateNow() {
    nowMicros = environment.getMonotonicMicros() - originMicros;
  }

  /** Returns the positive monotonic time of the last {@link #updateNow}. */
  long getNowMicros() {
    return nowMicros;
  }

  /** Returns the time of the last {@link #updateNow} on the clock that all processes share. */
  long getMachineMicros() {
    return originMicros + nowMicros;
  }

  long getWallMicros() {
    return environment.getWallClockMicros();
  }

  /** Returns the position clock, up to its cap. It can decrease when the cap does. */
  long getSteeredMicros() {
    return nowMicros + floor.limitOffset(position.getOffsetMicros(nowMicros));
  }

  long getUncappedMicros() {
    return nowMicros + position.getOffsetMicros(nowMicros);
  }

  long getServiceMicros() {
    return nowMicros + service.getOffsetMicros();
  }
}
