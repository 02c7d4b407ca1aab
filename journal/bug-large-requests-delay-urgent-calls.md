# Very large requests delay urgent calls

Reports: [the sweep of costly calls](charged-work.md#results)
Status: open

Four of the sweep's 45 loads gave urgent calls a p99 of 369 to 804 ms, where the target is 300: caps of 470,596 cells, large flights and dry runs over gRPC, and gRPC listings that nobody reads.

**Cause.** Unread listings cause full collections, and the event loops parse large gRPC messages. For the caps it is [not established](charged-work.md#what-remains).

**Test.** `test_urgent_calls_are_prompt_beside_very_large_caps` runs one of those loads. Its result depends on the machine's speed, so it may also pass.
