package com.nightjar.skyway.warmup;

import com.nightjar.skyway.server.runtime.NodeSettings;
import com.nightjar.skyway.server.transport.DatagramWarmUp;
import com.nightjar.skyway.workload.Profile;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends traffic to a temporary cluster inside a starting node's process, until the code is
 * compiled.
 *
 * <p>A node that meets peak traffic in the interpreter delays its watermarks, and with them the
 * verdicts of every region. See journal/jit-warm-up.md.
 */
public final class WarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);

  /** Enough to compile the code without the AOT cache. With it, a few parts suffice. */
  private static final int OPERATION_COUNT = 48_000;

  /** A higher rate would only take the compiler's CPU. */
  private static final int MAX_PLANS_PER_SECOND = 4_000;

  /**
   * A warm-up no longer than this runs a single region, which starts sooner. The node's own
   * catch-up then compiles the replication, but nothing else would compile the API.
   */
  private static final Duration MAX_SINGLE_REGION_DURATION = Duration.ofSeconds(8);

  /** Shorter polls would take the compiler's CPU when many nodes start on one machine. */
  private static final long FLUSH_INTERVAL_MICROS = 6_000;

  /** A part with less compilation than this is the last. */
  private static final long IDLE_COMPILATION_MILLIS = 1_000;

  private static final long COMPILER_POLL_MILLIS = 200;

  /** The node's own catch-up can keep the compiler busy for the whole warm-up. */
  private static final int MAX_COMPILER_POLL_COUNT = 10;

  private WarmUp() {}

  /**
   * Runs for at most about {@code duration}, or for as long as the node cannot serve anyway. A
   * failure costs only speed, so it is logged and not raised.
   */
  public static void warmUpNode(
      NodeSettings settings, Duration duration, BooleanSupplier isNodeRecovering) {
    if (duration.isZero()) {
      return;
    }
    try {
      Deadline deadline = new Deadline(duration, isNodeRecovering);

      ClassInitialization.initializeNodeClasses();
      int shardCount =
          settings.cluster().getLayouts().listLayouts().getLast().topology().getShardCount();
      HeapPretouch pretouch = HeapPretouch.startThread(shardCount);
      TemporaryCluster.ClusterConfig config =
          new TemporaryCluster.ClusterConfig(
              selectRegionCount(duration, shardCount),
              Math.min(shardCount, 2),
              settings.cluster().isSecure(),
              FLUSH_INTERVAL_MICROS);

      TemporaryCluster.ResourceConfig resourceConfig =
          new TemporaryCluster.ResourceConfig(
              settings.dataDirectory().resolve("warm-up"), settings.maxDecidingThreadCount());
      long answerCount = runUntilCompiled(resourceConfig, config, deadline);
      pretouch.waitForFirstPass(deadline);
      LOGGER
          .atInfo()
          .addKeyValue("answered_requests", answerCount)
          .addKeyValue("aot_cache", hasTrainedProfiles())
          .log("warmed up");
    } catch (IOException
        | ClassNotFoundException
        | GeneralSecurityException
        | InterruptedException
        | RuntimeException error) {
      LOGGER.warn("the warm-up failed, so the first seconds of traffic will be slow", error);
    }
  }

  /**
   * Gets the datagrams' cipher compiled. A rejoining node's catch-up later leaves the compiler
   * little CPU time, so this is the first step of a start.
   */
  public static void startCipherWarmUp() {
    Thread.ofPlatform().name("datagram-warm-up").daemon().start(DatagramWarmUp::exchangePackets);
  }

  /** Returns after an interval with little compilation, after 2 s, or at the deadline. */
  static void waitForIdleCompiler(Deadline deadline) throws InterruptedException {
    for (int count = 0; count < MAX_COMPILER_POLL_COUNT && deadline.hasTimeLeft(); count++) {
      long startMillis = getCompilationMillis();
      Thread.sleep(COMPILER_POLL_MILLIS);
      if (getCompilationMillis() - startMillis <= COMPILER_POLL_MILLIS / 10) {
        return;
      }
    }
  }

  private static boolean hasTrainedProfiles() {
    return System.getProperty("java.vm.info").contains("sharing")
        && Boolean.parseBoolean(
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("AOTReplayTraining")
                .getValue());
  }

  private static int selectRegionCount(Duration duration, int shardCount) {
    if (duration.compareTo(MAX_SINGLE_REGION_DURATION) <= 0) {
      return 1;
    }
    return shardCount == 1 ? 3 : 2;
  }

  private static long runUntilCompiled(
      TemporaryCluster.ResourceConfig resourceConfig,
      TemporaryCluster.ClusterConfig config,
      Deadline deadline)
      throws IOException, GeneralSecurityException, InterruptedException {
    AtomicLong previousMillis = new AtomicLong();
    return new Round(config, Profile.MIXED, OPERATION_COUNT, MAX_PLANS_PER_SECOND)
        .runRound(
            resourceConfig,
            0,
            deadline,
            (sentPartCount, cluster) -> {
              if (config.regionCount() > 2) {
                cluster.exerciseFailure(sentPartCount - 1);
              }
              // More traffic would only run slowly, and take the compiler's CPU.
              waitForIdleCompiler(deadline);
              long millis = getCompilationMillis();
              return millis - previousMillis.getAndSet(millis) > IDLE_COMPILATION_MILLIS;
            });
  }

  private static long getCompilationMillis() {
    return ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
  }
}
