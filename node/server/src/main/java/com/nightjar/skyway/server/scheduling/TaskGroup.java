package com.nightjar.skyway.server.scheduling;

/** Tasks of one {@link StepScheduler} that share a limit and a measured utilization. */
public final class TaskGroup {
  private volatile int maxRunningCount = Integer.MAX_VALUE;

  // The scheduler's lock guards these.
  int runningCount;
  long sampleNanos = System.nanoTime();

  /** Sets how many of the tasks may run at once. See {@link StepTask.NextStep#isLimited}. */
  public void setMaxRunningCount(int count) {
    maxRunningCount = count;
  }

  int getMaxRunningCount() {
    return maxRunningCount;
  }
}
