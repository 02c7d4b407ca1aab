# A sync judged its files separately, and one bad file or zone kept the others open

Reports: v4 flights 2, v4 public 2, v4 clients 4, v4 public 3
Status: fixed

Three independent testers (models) found this with one file for each zone, as the FAA publishes its restrictions.

| input | result in 0.4.0 | now |
|---|---|---|
| A file whose only zone is invalid, or that is empty or unreadable, beside valid ones | Nothing was closed | It counts as an invalid zone: the others close, nothing reopens, exit code 1 |
| Two files 60 km apart, with heights above sea level and one `--ground-elevation-m` | The higher zone was skipped as above the ceiling, with exit code 0 | The 2 km rule sees all files |
| One zone with such a height, and no elevation | The whole file failed, also in `import` | Only that volume is `NOT CLOSED` |
| Zones above sea level and above the ellipsoid | One file failed; two files took one elevation for both | Those limits are extended by 110 m, the largest height of the geoid |
| A valid file without zones | Always refused, so the last zone never reopened | Valid. If all files are such, `--max-cancellations` must be stated |
| A flight's file among the zones | Nothing was closed | It counts as an invalid zone |
| An F3548 constraint without `details` | Skipped silently, and cancelled by a sync | `NOT CLOSED` |
| Limits from 0 m to -1 m | Layer 0 was closed, with exit code 0 | `NOT CLOSED`: a publisher may mean "unlimited" |

**Cause.** The command ran one `Importer` for each file, and stopped at the first exception. Errors in reading a zone were confined to that zone, but errors in converting it were not.
The limit of 0 m had become "the surface" before the two limits were compared.

**Fix.** `ZoneImporter` reads all files first, and converts each with the site of all. The command and the node both use it. Only the limits on cells and plans still fail a whole file, because they bound its time.

| rejected, by reasoning | why |
|---|---|
| Closing all layers of a zone without an elevation | A national file has airways from 3,000 m above sea level, which would ground a country with exit code 0 |
| Refusing mixed references in a sync | 0.4.0's message told users to split such a file, so their syncs would begin to fail |
| The default limit of 10 for files without zones | A server's failure often looks like an empty collection, and most sources of temporary zones have fewer than 10 |

**Pages.** The check of pages knew only markers of later pages. It now also reports a last page (`previous`, `page` or `offset` above 1) and a full one (`limit` or `page_size` equal to the count).
A page without any marker equals a complete file byte for byte, so only the limit on cancellations protects against it.

**Tests.** `ZoneImporterTest`, and `invalidFileKeepsNoOtherZoneOpenAndReopensNothing` and `fileWithoutZonesReopensTheLastOnesWithinAStatedLimit` in `ZoneSyncClusterTest`.
The testers' scripts show the first, second and fifth rows on 0.4.0. `ZoneImportTest` no longer expects the refusal of mixed references for closures.

**Cost.** The command holds the parsed zones of all files at once. Each file's conversion scans the extent of all.
