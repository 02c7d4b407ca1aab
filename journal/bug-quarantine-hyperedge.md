# The hyperedge of a quarantined amendment named its own target

Reports: rules 8
Status: fixed

An independent tester (a model) of the rules found it. A reviewer was shown the replaced plan as the cause, in a slot where nothing was over the limit.

`QuarantineCore` counted the amendment's targets as active, which the rule does not. It now leaves them out.
`PlanOrderTest.hyperedgeOfQuarantinedAmendmentOmitsItsTarget` failed before the fix, which has no cost.
