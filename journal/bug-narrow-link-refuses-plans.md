# One narrow link after a congestion makes its ends refuse plans

Reports: last 4
Status: fixed

An independent tester (a model) of the last fixes found this regression of [congestion control](bug-packet-loss-takes-majority.md).
All links carry 50 kB/s for 15 s, are unlimited for 6 s, and then one link carries 45 kB/s. From about 5 s on, 148 to 216 of 960 plans get 503
"no majority", although both ends have an unlimited link to the third region. The refused plans are not saved.

The tester saw it in 5 of 5 runs, and neither without the earlier congestion (1 run) nor on 5abaebf5 (2 runs). It also showed after 30 s of unlimited links.
With the narrow link kept for 70 s, the refusals ended after 22 s.

**Cause.** The third region's `SendWindow` was still limited, to the little that it had sent. Relaying filled that window, so its frames reported a congested link, and the recipient dropped it as a relay.
That repeated, while the stream's lag over the narrow link grew beyond the 1.5 s at which a partition refuses plans. The tester's and my own suspect, the append budget, was never exhausted.

**Fix.** A window that fills although its link has had no queue for 6 s no longer counts as congestion. Lifting its limit passed too, but risks a burst.

**Test.** `test_one_narrow_link_after_a_congestion_causes_no_refusal` in `lab/system-tests/test_congestion.py` failed in 3 of 3 runs before the fix, and passed in 3 of 3 after it.
