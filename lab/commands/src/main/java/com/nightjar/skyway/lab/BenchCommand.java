package com.nightjar.skyway.lab;

import picocli.CommandLine.Command;

/** Groups the benchmark commands. */
@Command(
    name = "bench",
    description = "Generates workloads and measures a cluster.",
    subcommands = {
      GenerateCommand.class,
      EngineCommand.class,
      TotalOrderCommand.class,
      RunCommand.class,
      ReportCommand.class,
      VerifyStoreCommand.class,
      ExportListingCommand.class,
      CompareCommand.class,
      IsolationCommand.class,
      OverloadCommand.class,
      FeaturesCommand.class,
      BaselineNodeCommand.class
    })
public final class BenchCommand {}
