# `amend` makes a silent flight of 0.1.0 noisy

Reports: clients 7, rules 6
Status: fixed

Independent testers (models) of the clients and the rules upgraded a cluster, and could not land a flight early under a noise cap.

A flight without `noise_db` is silent under rule version 1. `Amendments` copied the absent level into a plan of version 2, where it
counts as 70 dB. It now states 0 dB. That has the energy 1, so it was still excluded where other flights used a cap exactly.

The receiving node now marks a plan of 0 dB as `silent` if it replaces a silent flight of its operator (`SilenceResolver`), and the rule counts
no energy for it. The id omits the mark, a stated one is ignored, and no stored plan has it.

Tests: `SilentAmendmentTest`, and across a real upgrade `lab/known-bugs/run.py amend-makes-silent-flight-noisy`.

Cost: an optional byte in a plan's annotations, and one read of the targets for an amendment of 0 dB.
