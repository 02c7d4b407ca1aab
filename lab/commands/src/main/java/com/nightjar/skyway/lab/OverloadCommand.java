package com.nightjar.skyway.lab;

import com.nightjar.skyway.bench.cluster.ProcessCluster;
import com.nightjar.skyway.bench.cluster.SystemUnderTest;
import com.nightjar.skyway.bench.overload.Disturbance;
import com.nightjar.skyway.bench.overload.OverloadBenchmark;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.workload.GeneratedWorkload;
import com.nightjar.skyway.workload.Part;
import com.nightjar.skyway.workload.Profile;
import com.nightjar.skyway.workload.Workload;
import com.nightjar.skyway.workload.WorkloadConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Measures a surge or a failover. */
@Command(
    name = "overload",
    description = {
      "Starts a secure cluster on this machine, and disturbs the rush for 10 s by a surge, by regions that hang, or by both.",
      "The exit code is 1 if verification fails."
    })
final class OverloadCommand implements Callable<Integer> {
  private static final int DISTURBANCE_SECONDS = 10;
  private static final int RECOVERY_SECONDS = 10;

  @Spec private CommandSpec spec;
  @Mixin private LaunchOptions launch;

  @Option(
      names = "--rate",
      description = "The usual operations a second. Default: ${DEFAULT-VALUE}.")
  private int ratePerSecond = 40_000;

  @Option(
      names = "--surge",
      paramLabel = "FACTOR",
      description = "Multiplies the rate during the disturbance. Default: ${DEFAULT-VALUE}.")
  private int surgeFactor = 1;

  @Option(
      names = "--failed-regions",
      paramLabel = "N",
      description =
          "Pauses the N regions nearest to the middle one, which is dallas among 12. Default: ${DEFAULT-VALUE}.")
  private int failedRegionCount;

  @Option(
      names = "--warm-up-seconds",
      description = "The time before the disturbance. Default: ${DEFAULT-VALUE}.")
  private int warmUpSeconds = 15;

  @Option(
      names = "--seed",
      description = "Equal seeds give equal workloads. Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    List<Topology.Region> regions = launch.listRegions();
    PlanValidator.requireRange("--surge", surgeFactor, 1, 100);
    PlanValidator.requireRange("--failed-regions", failedRegionCount, 0, (regions.size() - 1) / 2);
    PlanValidator.requireRange("--warm-up-seconds", warmUpSeconds, 0, 120);
    Disturbance disturbance = new Disturbance(warmUpSeconds, DISTURBANCE_SECONDS, surgeFactor);
    WorkloadConfig rush =
        new WorkloadConfig(
            Profile.RUSH,
            ratePerSecond,
            disturbance.getWorkloadSeconds(warmUpSeconds + DISTURBANCE_SECONDS + RECOVERY_SECONDS),
            seed,
            WorkloadConfig.DEFAULT_REMOTE_SHARE,
            regions,
            Part.WHOLE);
    SystemUnderTest system =
        launch.createSkywaySystem("skyway", LaunchOptions.findOwnLauncher(), true, true);
    PrintWriter output = spec.commandLine().getOut();
    try (Workload workload = new GeneratedWorkload(rush);
        ProcessCluster cluster =
            launch
                .prepareLauncher()
                .startCluster(system, workload.getAirspace(), launch.getOutputDirectory())) {
      String report =
          new OverloadBenchmark(disturbance, failedRegionCount)
              .runBenchmark(cluster, workload, spec.commandLine().getErr()::println);
      output.printf(
          "The rush at %d/s, times %d, with %d failed regions; %s.%n%s%n",
          ratePerSecond, surgeFactor, failedRegionCount, launch.describeMachine(), report);
      cluster.requireRunningNodes();
      Boolean isVerified = cluster.verifyHistory();
      output.println("Answers: " + ProcessCluster.formatVerification(isVerified));
      return Objects.equals(isVerified, false) ? 1 : 0;
    }
  }
}
