# Valid KML, KMZ and GPX files were refused

Reports: files 16, files 27
Status: fixed

Found by an independent tester (a model) of the importers. The triggers were 100,000 escaped characters, a track with its own TimeSpan, a streamed
archive, dates without times, timestamps on some points only, an empty track and a line style.

Cause: the JDK's entity limits, `ZipInputStream`, which needs sizes in local headers, and checks that were stricter than the formats.

Fix: the entity limits are off, as document types stay refused. An archive is read by its central directory. A date covers every time zone, missing
timestamps are interpolated, and empty tracks and styles are skipped.

Test: `TrackImportTest`. Cost: a KMZ is copied to a temporary file.
