# A batch excluded or delayed a flight that fits

Reports: v4 flights 9, and the lead of a delay of 240 s where 120 s fitted
Status: fixed

An independent tester (a model) sent loud and quiet orders for a hub under a noise cap. A quiet one was excluded, although a dry run then admitted it.

**Cause.** A [round](hub-scheduling.md) counted every chosen flight as admitted, but checked the choices against each other only for capacity. The loud ones displaced the quiet one, and were then excluded.
A displaced order with a later free slot got too long a delay in the same way; a seeded test shows both.

| option | result |
|---|---|
| Plan a displaced order again after its displacer's exclusion | By then its first plan names its successor. Choosing another would fork the [sequence](bug-delayed-flight-books-twice.md), and could book twice. Reasoned |
| File an order only once its displacers have verdicts | Exact, but a full hub takes two round trips for each of its 120 slots. Reasoned |
| Put the noise into the table | No read reports the noise, so it needs a new peer message. Reasoned |
| **Dry-run the summed load** | Chosen |

**Fix.** Before a flight is chosen, `JointCheck` dry-runs the triples that it shares with chosen flights, with the sums of their units and noise. So the chosen flights fit together, and displace others rightly.
A probe has whole decibels. If its two roundings disagree, the order waits for the next *pass*, which follows the verdicts of this one. So does an order without any delay: only a pass that chooses nothing files an exclusion.
All of that precedes the order's first plan, so the sequence is untouched.

**Limit.** A chosen flight can still lose to another operator's, or by a corridor constraint that links it to another chosen one. An order that it displaced then keeps its longer delay, but is not excluded for it.

**Test.** `DelayedFilingTest.batchUnderCapsLeavesNoShorterDelay` failed before for 5 of its 8 seeds.

**Cost.** Three secure regions with round trips of 60 ms on three cores; a hub's batch of round trips with 7,200 s of delay. Each version ran twice, alternately, and the table has all batches after the warm-up.

| batch | before, s | after, s | admitted before; after |
|---|---|---|---|
| 200 orders | 1.32 to 1.50 | 1.53 to 1.67 | 283; 283 of 600 |
| 200 under a noise cap | 1.48 to 1.58 | 1.53 to 1.69 | 278; 280 of 600 |
| 5 orders | 0.44 to 0.46 | 0.44 to 0.45 | all |
