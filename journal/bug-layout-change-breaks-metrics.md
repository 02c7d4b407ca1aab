# After a layout change, `/metrics` fails until the node restarts

Reports: v6 speed 1
Status: fixed

An independent tester (a model) saw all nodes answer `/metrics` with 504 after a layout change, also on 0.4.0. It needs only earlier plans that waited for each other.

**Cause.** A counter for each histogram bucket lives as long as the process, and read that index of the current layout's histogram, which starts empty.

**Fix.** A missing bucket counts as 0, which Prometheus takes for a counter's reset.

**Test.** `test_metrics_have_the_histogram_buckets_of_an_earlier_layout` failed without the fix. The tester's script passes.
