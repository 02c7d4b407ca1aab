# Any flight can claim that it has started

Reports: flights 8
Status: open

An independent tester (a model) of our fix for split flights stated a `flight_start` in 1970 for a flight in 20 days. The commands then
neither withdrew nor preempted it.

The cluster knows of a take-off only what the operator files. We did not add a check against the first part, because one reserved triple in
the present slot has always had the same effect. The authority's `skyway cancel` still replaces such a flight.
