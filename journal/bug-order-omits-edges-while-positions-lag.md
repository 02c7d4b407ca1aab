# After a downtime of months, a plan's order omitted its edges

Reports: final record 3
Status: fixed

An independent tester (a model) of the core restarted a cluster after 61 days. Before `confirm-time`, the order of an excluded plan named no predecessor.

Cause: `AnalysisService` looked for related flights only up to 60 days after the plan's position, and positions lag after a downtime. Certificates use the same list.

Fix: the 60 days start at the plan's filing time, if that is later.

Test: `lab/known-bugs/recovery/order_omits_edges_while_positions_lag.py`. Cost: none.
