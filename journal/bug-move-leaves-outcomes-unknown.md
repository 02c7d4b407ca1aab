# The move of a running node can give another node's plan 504

Reports: K54
Status: open

The [promise check](promise-check.md) moved a node whose earlier process still ran. That process exited when it heard of its successor, and a plan that another node had forwarded to it got 504, as in a crash. A resend gets the verdict.
The manual says that the cluster keeps serving during a move.

The scenario `move_nodes` then stopped requiring availability until the new process serves, which [a review](checker-review.md) judged weaker. Neither the scenario nor the system has changed for it since, and no test expects the 504.
