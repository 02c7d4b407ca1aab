# The index refuses plans below its limit after a restart, or after many cancellations

Reports: known 8
Status: open

A [review](protocol-review.md) had noted it, and both forms were then reproduced on one node.

| trigger | result |
|---|---|
| A restart with a full index, at a limit of 64 MiB | The index took 72 MiB and not 68, with 64 in use, and a cancellation got 429 |
| Freezes fill 90% of a limit of 307 MiB, and are cancelled | Flights got 429 with 220 MiB in use |

The limit counts allocated memory. A free run serves only its own size, and a load's threads each start chunks of their own. Both forms cause early refusals, and
no wrong verdict. A larger heap ends either.

No fix was built. Merging adjacent free runs would mend the second form, but has to be incremental: sorting the free runs of a large index would itself stall the node.
