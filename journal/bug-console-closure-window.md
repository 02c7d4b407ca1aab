# The console filed a closure for the wrong time

Reports: console 1, console 2
Status: fixed

Found by an independent tester (a model) of the console. A closure that was retried after an outage was filed with its old window and shown as
admitted, while flights there were cleared. With a fast browser clock, "Now" started minutes late.

Cause: the form fixed the window by the browser's clock before the confirmation, sent the same plan again, and showed only the verdict.

Fix: all pages use the cluster's time, and the window is computed after the confirmation. A retry first repeats the earlier plan, and replaces it if
its end must move. A window that is over is not sent. The form shows the closure's present state. A 503 is reported as not saved.

Tests: `ConsoleClosureTest.givesARetriedClosureItsWholeDuration`, `startsAClosureAtTheServicesTime` and `refusesAWindowThatIsOver`. They lose answers
and shift clocks inside the page. `ConsoleTest.followsTheTypedTimeAndTheClock` now shifts the cluster's time instead of the browser's. Cost: one
status read for each tab every 5 s.

`close-area`, `declare`, `occupancy`, `flights` and `inquiry` had the same fault, and now read the cluster's time first, with one more request.
`ClientClockTest` closes an area from a process whose clock is 20 minutes fast.
