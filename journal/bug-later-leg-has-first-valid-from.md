# During a stop, a clearance describes the finished leg

Reports: v6 tools 5
Status: fixed

An independent tester (a model) asked for a clearance between two legs. It got `take_off_passed`, for which the manual advises a delay, although the flight was on time. No answer ever stated the second leg's `valid_from`.

**Cause.** A leg stayed current until the next one's clearance time, and `valid_from` came from the whole flight.

**Fix.** The next leg is current once the last has ended, and `valid_from` is that of the current leg. The denial becomes `too_early`, so no flight is cleared at another time than before.

**Test.** `TakeOffTest.statesValidFromOfTheNextLegDuringAStop` failed without the fix. `TakeOffsTest` and the promise check's model expected the old denial in a stop, and now expect the manual's.
