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

  /** It comes last and is short, so that HTTP dominates the profiles of the code that both run. */
  static final Round GRPC_ROUND =
      new Round(
          new ClusterConfig(1, 1, true, 2_000, /* servesGrpc= */ true),
          Profile.RUSH,
          18_000,
          MAX_PLANS_PER_SECOND);

  private static final Duration GRPC_START_TIMEOUT = Duration.ofSeconds(20);

  /** One node of the main round stalls after this part, for long enough that it steers. */
  private static final int SLOW_NODE_PART = 2;

  private static final int SLOW_NODE_STALL_COUNT = 5;

  /** All nodes stall after this part, for long enough that they refuse requests. */
  private static final int OVERLOAD_PART = 1;

  private static final int OVERLOAD_STALL_COUNT = 14;

  /** One node of the main round is down for the part after this one. */
  private static final int CRASH_PART = 4;

  private Training() {}

  /** Returns the number of answers with status 200. Leaves nothing in {@code directory}. */
  public static long runTraining(Path directory, Duration limit)
      throws IOException, ClassNotFoundException, GeneralSecurityException, InterruptedException {
    ClassInitialization.initializeNodeClasses();
    Contention.contendForAdders();
    Deadline deadline = new Deadline(limit);
    TemporaryCluster.ResourceConfig resourceConfig =
        new TemporaryCluster.ResourceConfig(directory.resolve("cluster"), 1);
    long answerCount = 0;
    for (Round round : SHORT_ROUNDS) {
      answerCount += round.runRound(resourceConfig, 0, deadline, (_, _) -> true);
    }
    answerCount += MAIN_ROUND.runRound(resourceConfig, 1, deadline, Training::injectFaults);
    answerCount += GRPC_ROUND.runGrpcRound(resourceConfig, new Deadline(GRPC_START_TIMEOUT));
    WarmUp.waitForIdleCompiler(deadline);
    return answerCount;
  }

  private static boolean injectFaults(int sentPartCount, TemporaryCluster cluster)
      throws IOException, InterruptedException {
    if (sentPartCount == SLOW_NODE_PART) {
      Contention.startStalls(cluster.listServices().subList(0, 1), SLOW_NODE_STALL_COUNT);
    } else if (sentPartCount == OVERLOAD_PART) {
      Contention.startStalls(cluster.listServices(), OVERLOAD_STALL_COUNT);
    }
    cluster.exerciseFailure(sentPartCount - CRASH_PART);
    return true;
  }
}
