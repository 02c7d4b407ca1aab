# A deadline above 45 s lets a paused node book twice

Reports: v6 record 2
Status: fixed

An independent tester (a model) sent orders with a `Skyway-Deadline` of 120 s to a node that was paused for 62 s. It looked them up after a minute, as the manual says, and filed them again. All eight were booked twice. The bundled clients state at most 45 s, and were not affected.

**Cause.** With a stated deadline, the limit of 45 s counted from the read instead of the pause's start. That was meant to spare fresh requests. But an old request with a long timeout and a fresh one with a short timeout can state the same deadline.

**Fix.** The limit always counts from the earliest arrival, and a stated deadline only shortens it.

**Cost.** After a pause of over 43 s, fresh requests with a deadline also get 503 for 2 to 15 s. The node already reported itself unhealthy then.

**Test.** `DeadlineServiceTest` failed without the fix. The tester's script passes.
