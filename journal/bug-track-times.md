# A track was reserved at the wrong times

Reports: files 4, files 9, files 13, files 31
Status: fixed

Found by an independent tester (a model) of the importers. A KML track was booked at its document's time. The creation times of a GPX route gave 3,000
m/s. The climb before the first timestamp and a landing between two segments were not held.

Cause: an inherited time took precedence over timestamps, any two different timestamps were trusted, and segments were concatenated.

Fix: only `--start` moves timestamps. They are ignored if no drone can follow them. The climb precedes the first one, and a gap between segments holds
all lower layers for its whole time. Creation times that happen to give a plausible speed cannot be told from planned ones; that speed is reported.

Test: `TrackImportTest`. Cost: a wider cover, and so a new plan id.
