# `amend --shift-s` shifts a shortened part again

Reports: final 1
Status: fixed

An independent tester (a model) of the last fixes found this regression of 395c634f. The last part of a split flight is shortened by 300 s,
and another client then shifts it by 300 s. `amend FIRST --shift-s=300` shifts it again, which leaves a gap, and exits with 0. A negative shift can skip the part.

**Cause.** `FlightChange.computeEndChangeNanos` compared only the ends of a part's versions, so the two changes cancel each other.

**Fix.** Only a window that moves whole counts as shifted, and the boundaries between the parts take precedence. A changed inference alone still failed 1 of 12 new seeds of
`AmendmentModelTest`. [The earlier bug](bug-shift-leaves-gap.md) has the rule and its cost.

**Test.** `lab/known-bugs/clients/shift_repeats_on_shortened_part.py`.
