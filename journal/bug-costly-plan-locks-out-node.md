# One costly plan in an overload locks every operator out for minutes

Reports: guards 1
Status: fixed

An independent tester (a model), area guards, filed a standing noise cap over 2,000 cells in a short overload. The idle node then answered
429 to everybody for up to 110 s, with health 200. Without an overload, such a plan delayed the authority by 1.45 s, and an operator with a
request quota by minutes.

**Cause.** A plan's estimated cost became a debt without a bound in the node's, the operator's and the quota's token bucket. While the
node's debt lasted nothing started, so the controller lowered the rate that repays it to 200 a second. The estimate is an upper bound, and
here it was far above the work.

**Fix.**
- The node's debt ends after 0.25 s once the measured queueing delay is below its target: the work is done, whatever the estimate was.
- The debts of the operator's rate and quota are limited to 0.25 s of those rates.
- The authority's account is not charged for a plan's excess. That also covers its tag in the fair queue, which had the same mistake: in a
  lasting overload it kept the authority behind every other operator.

The report suggested limiting the node's charge unconditionally. I did not: plans that really take a second each would then start four times
a second at any rate, and the backlog would grow without a bound. `boundsBacklogOfPlansThatEachTakeOneSecond` guards that case.

**Test.** `AdmissionPolicyTest`: `recoversFromOverestimatedPlanInOverload`, `boundsDelayOfOperatorAfterCostlyPlan` and
`startsAuthorityRequestsAfterItsCostlyPlanInLastingOverload`; eight cases failed before. The tester's three scripts pass.

**Cost.** A request quota no longer holds an operator below about four costly plans a second. The effect on the isolation benchmark is unmeasured.
