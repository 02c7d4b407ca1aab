package com.nightjar.skyway.bench.overload;

/** The seconds of a run in which its rate is multiplied by {@code rateFactor}, or nodes fail. */
public record Disturbance(int startSeconds, int durationSeconds, double rateFactor) {
  /** Returns the length of a workload, at the usual rate, for a run of {@code runSeconds}. */
  public int getWorkloadSeconds(int runSeconds) {
    return runSeconds + (int) Math.ceil(durationSeconds * (rateFactor - 1));
  }

  /** Returns the send time of the operation at {@code atMicros} of that workload. */
  long getSendMicros(long atMicros) {
    double surgeMicros =
        Math.clamp(atMicros - startSeconds * 1e6, 0, durationSeconds * 1e6 * rateFactor);
    return atMicros - Math.round(surgeMicros * (1 - 1 / rateFactor));
  }

  boolean containsTime(long micros) {
    return micros >= startSeconds * 1e6 && micros < (startSeconds + durationSeconds) * 1e6;
  }
}
