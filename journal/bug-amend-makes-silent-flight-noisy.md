# `amend` makes a silent flight of 0.1.0 noisy

Reports: clients 7, rules 6
Status: partly fixed

Independent testers (models) of the clients and the rules upgraded a cluster, and could not land a flight early under a noise cap.

A flight without `noise_db` is silent under rule version 1. `Amendments` copied the absent level into a plan of version 2, where it
counts as 70 dB. It now states 0 dB. That has the energy 1 and not 0, so the amendment is still excluded where other flights use a cap exactly.

Test: `AirborneFlightTest.amendmentOfSilentFlightStatesLowestNoise`. Cost: none.
