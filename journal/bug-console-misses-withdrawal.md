# The console says "Closed" after an API client has reopened the area

Reports: imports 4
Status: fixed

An independent tester (a model), area imports, cancelled a console's closure through the API under the closure's own reference. The form still said "Closed" after a flight had been admitted.

**Cause.** The form took every plan with that reference for its own. A cancellation has no constraints, so each refresh threw an exception, and the old text stayed.

**Fix.** The form keeps only the first plan with each start that it has sent.

**Test.** `ConsoleClosureTest.noticesWithdrawalUnderReferenceOfClosure`, which failed before. There is no cost.
