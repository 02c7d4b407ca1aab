# Why do five silent regions delay the other seven?

## The question for separate machines

With five of twelve regions silent at 40,000 operations/s, an outside generator measured a p99 of 4.3 s in the other seven. The target is 300 ms.
Is the cause the protocol with a bare majority, the work for the silent peers, or the silent regions' requests, which move to the other seven?
One machine cannot tell: its seven nodes gain the processors of the five. The run needs twelve machines of 4 cores, and the p99 of each region and second.
