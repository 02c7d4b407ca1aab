# `amend --shift-s` skips a part that `--route` had moved

Reports: retest last 2
Status: fixed

An independent tester (a model) of the last fixes moved the second part of a flight by 300 s with `--route`, and then shifted the flight by 300 s. The command exited with 0, but that part did not move.

**Cause.** The amendment of `--route` stated no total, and so looked like another client's start of that shift.

**Fix.** If `--route` moves the whole window of a linked part that has not started, it states the part's unchanged total. If a shard's outage hides that total, it does not;
that case, and such a move by another client, belong to [the open ambiguity](bug-shift-repeats-on-overlapping-part.md).

**Test.** `lab/known-bugs/clients/shift_skips_moved_part.py` failed before, also with `--extend`.

**Cost.** Such an amendment reads the part's earlier versions.
