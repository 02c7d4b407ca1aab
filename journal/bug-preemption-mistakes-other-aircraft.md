# `submit --preempt` reports an unsaved emergency as admitted

Reports: v4 clients 5
Status: fixed

An independent tester (a model) filed two emergencies that differed only in `aircraft_id` and `contact`. The second got `admitted` with the first one's
id, and held nothing.

**Cause.** To recognize an earlier run, the command replaced all options of the flight by the saved plan's before comparing them. The aircraft is one
of those options.

**Fix.** It copies only what a run chooses: the retry count, the annotations and the rule on started targets. It copies the rule version too, so that
an emergency of an earlier release is still recognized.

**Test.** `PreemptionClusterTest.booksEmergenciesThatDifferOnlyInAircraft`. The tester's script shows the bug on 0.4.0, and passes now.

**Cost.** None.
