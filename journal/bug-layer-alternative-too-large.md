# A layer alternative gets 413 when it is filed

Reports: record 8
Status: fixed

An independent tester (a model) of recorded histories was offered an alternative above the limit of triples. A higher cruise adds layers
to each climb, and no candidate was validated. `AlternativeFinder` now skips such candidates.

Test: `SplitFlightClusterTest.layerAlternativeStaysWithinLimitOfTriples`. Cost: none.
