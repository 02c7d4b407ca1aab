# A new node reports healthy before the switch

Reports: layout 15
Status: fixed

An independent tester (a model) of layout changes found it. A new node had health 200 once its copy was complete, and answered each plan with 503.

The health check ignored the generation's phase. It now fails until the node knows the position of the switch.

`LayoutScheduleTest.successorIsHealthyOnlyAfterHandover` shows it. It has no cost.
