# A release with an `as_of` before its target's got 400

Reports: a lead of v4 flights
Status: fixed

An independent tester (a model) saw "has wholly ended" for such a release. An operator sends one if it states the time of landing as `as_of`, after another system has reported a delay.

**Cause.** A version keeps every slot that had not ended at its `as_of`. So the release repeated a slot that its target had omitted, and that counted as a new flight in the past.

**Fix.** A release within its target's route, with the passed part, has only the age limit of an hour. Omitting those slots would change the id of an existing request, and clients compute that id too.

**Limit.** The repeated slots are judged by the serial rule. If another flight has filled one since it passed, the release is excluded, and needs a later `as_of`.

**Test.** `StatedProgressTest.releaseMayPrecedeTheAsOfOfItsTarget` failed before.
