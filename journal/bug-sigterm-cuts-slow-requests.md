# SIGTERM leaves the outcome of a slow request unknown

Reports: K43
Status: open

A [recorded run](promise-check.md) of 0.2.0 got no answer to 77 of 162 submissions at the SIGTERM of a node that probably lacked CPU time.
A stopping node has since [waited up to 15 s](rejoin-time.md) for its requests (`NodeApi.DRAIN_TIMEOUT`). By reading, it still cuts one that takes longer, as with a higher `wait_ms`. A resend gets the verdict.

No fix was tried, and no test shows it.
