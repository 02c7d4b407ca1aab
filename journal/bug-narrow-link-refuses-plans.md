# One narrow link after a congestion makes its ends refuse plans

Reports: last 4
Status: open

An independent tester (a model) of the last fixes found this regression of [congestion control](bug-packet-loss-takes-majority.md).
All links carry 50 kB/s for 15 s, are unlimited for 6 s, and then one link carries 45 kB/s. From about 5 s on, 148 to 216 of 960 plans get 503
"no majority", although both ends have an unlimited link to the third region. The refused plans are not saved.

The tester saw it in 5 of 5 runs, and neither without the earlier congestion (1 run) nor on 5abaebf5 (2 runs). It also showed after 30 s of unlimited links.
With the narrow link kept for 70 s, the refusals ended after 22 s.

**Cause.** Not established. A `SendWindow` stays limited for 60 s after its last queue. The tester suspects that the node cannot append,
and that `AppendPolicy.canForward` then rejects the limited link to the third region. `SubmissionGate` gives the same error for a partition that is not healthy.

**Fix.** None was attempted.

**Test.** `lab/known-bugs/clients/narrow_link_refuses_plans_after_congestion.py`.
