# An emergency prolonged its exit from a freeze that binds it

Reports: v4 leads 9, K6
Status: fixed

An independent tester (a model) stated a second exit for an emergency, and so held a cell under `binds_emergencies` for 18 minutes.

**Cause.** Emergencies were exempt from repeating their exit. That dates from when no freeze bound them.

**Fix.** The exemption is gone. Allowing an emergency to drop its exit, but not to state another, would not do: the next amendment's target would then have no exit to repeat.

**Test.** `AirborneFlightTest.exitCannotBeProlonged`, now also for an emergency. The tester's script shows the bug on 0.4.0.

**Cost.** A hand-built emergency with `replaces` gets 400 unless it repeats its target's exit. The call `amend` and the commands copy the exit themselves.
