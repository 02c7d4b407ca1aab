# `config show` mixes two versions

Reports: layout 18
Status: fixed

An independent tester (a model) of layout and configuration changes cut off the first endpoint. `config show` printed the latest version with an
earlier version's capacities.

The capacities came from the client's cached airspace, which any node may have served. The command now derives them from the versions that it prints.

Test: `ExitCodeClusterTest.configurationIsShownWithCapacitiesOfItsVersion`. The cost is two more reads.
