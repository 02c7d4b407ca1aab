# Five silent regions delay the other seven

Reports: v4 findings on limits, K28
Status: partly fixed

An independent tester (a model) measured a p99 of 4.3 s in seven regions while five were silent at 40,000 operations/s.

**Cause.** Clients that wait for timeouts retry in bursts, which overload the seven. When the five return, they vote but lag, and their suspicions replaced healthy leaders for seconds. [The analysis](five-silent-regions.md) has the runs.

**Fix.** Lagging members cause no election or fence, and stand for none. A failed surrogate is replaced before its seals expire.

**Remains.** The bursts: seconds with clients that only time out, and up to 4.7 s for about a second with probing ones.

**Tests.** `BareMajorityTest`. `SurgeTest.delaysOtherRegionsWhenClientsOfFiveSilentOnesTimeOut` expects the delay of a burst, in a model of twelve nodes' admission control.
