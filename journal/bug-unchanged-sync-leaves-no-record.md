# A held sync cancels a zone that a later sync left unchanged

Reports: a lead of v5 airspace
Status: partly fixed

An independent tester (a model) read this, and a test has since shown it. Sync A lacks a zone, and is held. Sync B has the zone, finds no difference, and is answered. A then arrives within its deadline of at most 45 s, and cancels the zone. The next sync closes it again.

**Cause.** A undoes nothing that was *filed* after its `as_of`, and B has filed nothing.

**Fixed: the unbounded case.** That deadline did not limit a paused command, whose plans each get a new one, nor a resend with an old `as_of`. Either could cancel a zone that hours of later syncs had confirmed.
A sync now reopens nothing later than 5 minutes after its `as_of`, and checks that before each such plan. `syncThatIsMinutesOldReopensNothing` tests it.

**What the rest would take.** Take the history with B, and the same one without it. In the second, A must cancel the zone, since a sync makes the closures equal to its files.
So A can act differently only if B has left state that A reads. B's node may fail, so that state must be on a majority. But an unchanged file is promised to save nothing. All options are reasoned:

| option | why not |
|---|---|
| B saves a plan | It breaks that promise. A job that syncs every minute would add 525,600 plans a year to listings and feeds, and each sync reads its source's history |
| B leaves its time in the memory of a majority | It alone drops no promise, and was not built. It needs a new quorum protocol across restarts and layout changes, and B must also wait out a lease of A, which may pause after its check. Every sync would depend on that, also one that closes a zone |
| B waits until A has expired | Each sync would take 5 minutes |
| A reopens only within seconds of its `as_of` | A large file takes 12 s, and a resend after 504 is promised to continue |
| A reopening needs two syncs | One sync is promised to make the closures equal to its files |

The outcome equals the order B, A of two overlapping requests, and A's answer reports the cancellation.

`lateCopyStillCancelsAZoneThatALaterSyncLeftUnchanged` expects the bug.
