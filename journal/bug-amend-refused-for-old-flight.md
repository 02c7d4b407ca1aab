# `amend` fails for a flight with an old constraint

Reports: clients 8, rules 7
Status: fixed

Independent testers (models) of the clients and the rules could not land a flight early whose plan also had a constraint: after the
first hour, `amend` got 400.

`Amendments` omitted the passed slots of reservations, but copied constraints whole. It now clips them too, and drops those that have ended.

Test: `AirborneFlightTest.amendmentOmitsPassedSlotsOfConstraints`. Cost: none.
