package com.nightjar.skyway.cli.user;

import picocli.CommandLine.Command;

/** Groups the commands for published zones. */
@Command(
    name = "zones",
    description = "Keeps closures equal to a publisher's zone files.",
    subcommands = ZoneSyncCommand.class)
public final class ZonesCommand {}
