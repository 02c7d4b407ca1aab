# An abandoned sync cancelled a newer closure

Reports: v4 clients 1
Status: fixed

Found by an independent tester (a model). A node resumed after a pause of 6 s, ran a sync that its client had completed elsewhere, and cancelled a zone that a later sync had added.

Cause: a sync had no time of its own, so its file counted as the newest.

Fix: a sync has `as_of`, which the Python client and the command set once. A later plan that contradicts the files stays, and the run then reopens nothing and reports a defect. It still closes its other zones.
"Remove no later closure" was not enough: a resend must replace its own interim closures, and a late copy must not add a zone that a later sync cancelled. A later change of permits stops no change of the outline, which keeps them.

Tests: `lateCopyUndoesNothingOfALaterSync`, `laterChangeOfPermitsDoesNotStopAnEnlargement` and `commandKeepsAZoneThatWasAddedAfterItsStart` in `ZoneIdentityClusterTest`, and one in `test_python_client.py`.
The tester's script showed the fault on 0.4.0, and passes.

Cost: the Python client reads the time first. It sends the request again without the field if a node of 0.4.0 refuses that.
