# A salvage stopped without a lost change or archive

Reports: K16
Status: fixed

The project's reviews recorded two inputs for which a salvage gave no result at all, so the healthy shards' plans were lost too.

| missing | fix |
|---|---|
| A change of the configuration, with a later one that survives | A placeholder that changes nothing takes its version, just below the later change, and the report names it. A repeated salvage drops it. |
| An archive file that a survivor predates | With `--lost-archive` the salvage continues, and the cut lies inside the archive. If plans that the archive keeps are lost, it files an archive change that releases them. |

The option is not the default, because the file usually exists, and the stubs of its plans would be lost without it.

The lost change may be an archive change, and a later one lists only the difference, so lasting closures could be removed. The salvage therefore computes the kept plans again, by the archive's own rule.
The first fix took them from a store or backup that had applied the last archive, and still stopped without one.

**Tests.** `SalvageBackupTest`, which stopped with the old errors before, also in the row without an index; `MaintenanceChainTest` omits the archive in a quarter of its salvages.

**Cost.** One more pass over the history with `--lost-archive`, which decodes the archived plans that survive.
