# Tools judged plans by the capacities or the noise default of another time

Reports: rules 3, rules 4, rules 9, backup 2, backup 14
Status: fixed

Independent testers (models) of the rules and of maintenance found these.

| what showed | cause | fix | test, which failed before |
|---|---|---|---|
| `check-certificate` rejected a genuine certificate after a capacity change | It took the present capacities for version 0 | It reads version 0 | `ConfigurationClusterTest.checksCertificateByCapacityOfItsPosition` |
| `order` omitted a necessary edge after a raise | The same | The same | `ordersPlansByCapacityOfTheirPositions` |
| Flights that fit a raised capacity got `release` edges | The edges used the lowest capacity of any version | Each plan is tested with the capacity at its position | `PartialOrderTest.ordersFlightsOnlyIfTheyExceedCapacityOfTheirPosition` |
| `reconfigure airspace` told the administrator to cancel valid flights | It replayed them with the file's capacities | It evaluates them without a capacity | `AirspaceChangeTest.extendsCorridorOverFlightsThatNeedRaisedCapacity` |
| An explanation said that 65 dB exceed a cap of 66 | It counted a flight at the present `default_noise_db` | It gives no sum that rests on the default, for a plan from before a restore or a reconfiguration | `ExplainerTest.citesNoDefaultNoiseForPlanFromBeforeReconfiguration` |

Such an explanation now lacks `figures` even if the default never changed, as it already did for capacities.
