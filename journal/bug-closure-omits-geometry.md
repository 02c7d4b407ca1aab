# A closure left out lines, circles and nested features

Reports: files 2, files 3, files 14, files 28
Status: fixed

Found by an independent tester (a model) of the importers. An area drawn as a line, a point with `Radius` or `buffer`, a nested collection and a bare
geometry stayed open with exit code 0. An unknown geometry type discarded all zones.

Cause: the readers decided feature by feature what to skip, without knowing that the file describes closures, and only errors inside a polygon were
confined to their zone.

Fix: in a file with closures, every feature is closed or reported. Collections are flattened, a closed line is an outline, and the attributes of
points are checked. An open line that is no valid flight, a missing geometry and a point outside every area are `NOT CLOSED`. `--area` adds the cell
of such a point instead, because a refusal there closes nothing. The ED-269 and F3548 readers refuse geometry outside their zones.

Test: `CompleteClosureTest`, of whose 36 cases 35 failed before. Cost: a zone file with a stray point now exits with 1.
