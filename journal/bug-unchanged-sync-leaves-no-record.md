# A held sync cancels a zone that a later sync left unchanged

Reports: a lead of v5 airspace
Status: open

An independent tester (a model) read this, and a test has since shown it. Sync A lacks a zone, and is held. Sync B has the zone, finds no difference, and is answered. A then arrives within its deadline of at most 45 s, and cancels the zone. The next sync closes it again.

**Cause.** A undoes nothing that was *filed* after its `as_of`, and B has filed nothing.

**Why no fix exists within the promises.** A can behave differently only if B has changed the replicated state, since their nodes may share nothing else. But an unchanged file is promised to save nothing, and jobs rely on that when they sync every minute.
A record for each run would be a plan in every listing and feed, and 0.4.0 would write none. The outcome equals the order B, A of two overlapping requests, and the zone was absent from a file of under a minute ago.

`lateCopyStillCancelsAZoneThatALaterSyncLeftUnchanged` expects the bug.
