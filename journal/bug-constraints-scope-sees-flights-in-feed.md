# Scope `constraints` sees its operator's flights in the feed

Reports: v4 clients 14
Status: fixed

An independent tester (a model) found the id of a flight, for which the token gets 403, in `covered` of its own closure and in `replaced` of the authority's withdrawal.

**Cause.** The feed filtered whole events by scope, as its last step, and left their lists alone. `reopened` also told that a flight lay under the closure.

**Fix.** `FeedPage.listNotices` removes the flights from the lists, and then drops an event that has nothing left. Early events come from the same method.
A target counts as a flight unless it was read and is none.

**Test.** `FeedOutageTest.namesNoFlightToScopeConstraints`. The tester's script shows the bug on 0.4.0, and passes now.

**Cost.** A page decodes the effects of each replaced plan once more.

**A related lead was no bug.** The tester reported 403 for another operator's closure by id. On 0.4.0, `GET /v1/plans/ID` answered 200 with the public part. Only its `/explanation`,
and so `skyway explain`, is 403. An explanation names the flights that the plan replaced, so that stays.
