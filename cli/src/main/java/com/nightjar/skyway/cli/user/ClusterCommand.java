package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.cli.recovery.AttestCommand;
import com.nightjar.skyway.cli.recovery.BootstrapCommand;
import com.nightjar.skyway.cli.recovery.ConfirmTimeCommand;
import picocli.CommandLine.Command;

/** Groups the commands about a running cluster. */
@Command(
    name = "cluster",
    description = "Inspects, resumes or upgrades a running cluster.",
    subcommands = {
      ClusterStatusCommand.class,
      AttestCommand.class,
      BootstrapCommand.class,
      ConfirmTimeCommand.class,
      CanStopCommand.class,
      FinalizeCommand.class
    })
public final class ClusterCommand {}
