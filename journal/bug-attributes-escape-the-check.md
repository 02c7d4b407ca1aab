# Attributes that change a flight escaped the check

Reports: files 25, files 26, files 34
Status: fixed

Found by an independent tester (a model) of the importers. `hover_seconds` on a collection or a KML folder, a CSV column "Wait Time" and
`updated_altitude` were ignored with exit code 0.

Cause: only a feature's own properties were checked, a column lost its word boundaries first, and a word such as `updated` exempted the whole name.

Fix: attributes are checked at every level and under their original names. History words exempt only times, and style words only sizes. A collection's
time is only reported, because it is usually that of the export.

Test: `AttributeCheckTest`. Cost: such files are now refused until the attribute is removed or ignored. Checking the members of a nested property was
tried and undone: it would refuse the `height` of a `package`.
