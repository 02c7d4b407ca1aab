# `--area` skipped or refused areas for attributes that it does not use

Reports: files 15, files 23
Status: fixed

Found by an independent tester (a model) of the importers. `close-area --area` left a `USPACE` zone open with exit code 0. It refused a perimeter with
`map_date`, and named an option that it lacked.

Cause: `--area` ran the readers of `import`, with their rules for restrictions, heights and times.

Fix: it reads footprints only, checks only attributes that suggest a size, and has `--ignore-attributes`. `POST /v1/flights` no longer names that
option, and accepts `business_unit`.

Tests: `CompleteClosureTest.coversAnAreaWhateverItsRestrictionHeightAndTime` and `AttributeCheckTest`. No cost.
