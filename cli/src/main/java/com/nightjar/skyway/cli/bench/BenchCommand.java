package com.nightjar.skyway.cli.bench;

import picocli.CommandLine.Command;

/** Groups the benchmark commands. */
@Command(
    name = "bench",
    description = "Generates workloads and measures a cluster.",
    subcommands = {GenerateCommand.class})
public final class BenchCommand {}
