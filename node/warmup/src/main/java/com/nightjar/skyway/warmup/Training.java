package com.nightjar.skyway.warmup;

import com.nightjar.skyway.warmup.TemporaryCluster.ClusterConfig;
import com.nightjar.skyway.workload.Profile;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;

/**
 * The run whose classes and method profiles the JVM stores in the AOT cache. It takes the branches
 * that a warm-up has no time for. See journal/jit-warm-up.md.
 */
public final class Training {
  private static final int MAX_PLANS_PER_SECOND = 20_000;

  /** These rounds take the branches of plain connections and of shards. */
  private static final List<Round> SHORT_ROUNDS =
      List.of(
          new Round(
              new ClusterConfig(2, 2, true, 4_000),
              Profile.LONG_ROUTES,
              6_000,
              MAX_PLANS_PER_SECOND),
          new Round(
              new ClusterConfig(3, 1, false, 2_000),
              Profile.PERCOLATION,
              12_000,
              MAX_PLANS_PER_SECOND));

  /** This round dominates the profiles, and is long enough for the tables to grow. */
  private static final Round MAIN_ROUND =
      new Round(new ClusterConfig(5, 1, true, 2_000), Profile.MIXED, 150_000, MAX_PLANS_PER_SECOND);

  /** One node of that round is down for the part after this one. */
  private static final int CRASH_PART = 4;

  private Training() {}

  /** Returns the number of answers with status 200. Leaves nothing in {@code directory}. */
  public static long runTraining(Path directory, Duration limit)
      throws IOException, GeneralSecurityException, InterruptedException {
    Deadline deadline = new Deadline(limit);
    TemporaryCluster.ResourceConfig resourceConfig =
        new TemporaryCluster.ResourceConfig(directory.resolve("cluster"), 1);
    long answerCount = 0;
    for (Round round : SHORT_ROUNDS) {
      answerCount += round.runRound(resourceConfig, 0, deadline, (_, _) -> true);
    }
    answerCount += MAIN_ROUND.runRound(resourceConfig, 1, deadline, Training::restartNode);
    WarmUp.waitForIdleCompiler(deadline);
    return answerCount;
  }

  private static boolean restartNode(int sentPartCount, TemporaryCluster cluster)
      throws IOException, InterruptedException {
    cluster.exerciseFailure(sentPartCount - CRASH_PART);
    return true;
  }
}
