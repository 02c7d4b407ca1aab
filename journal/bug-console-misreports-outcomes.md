# The console's writes had no deadline, and misreported some outcomes

Reports: found by reading, after v4 clients 3 and the clients' reports of unknown outcomes
Status: partly fixed

The console gives up after 20 s, but a proxy could deliver its closure, reopening or review at any later time. `changes.js` now reads the service time before each write, and sends
`Skyway-Deadline` ([request-deadlines.md](request-deadlines.md)). That time is early by the answer's delay, so the deadline precedes the browser's timeout.

| case | was reported as | now |
|---|---|---|
| A gateway's 4xx or 503 with a JSON `error` | A refusal | Unknown. Only the node's own codes are refusals |
| A refusal after an attempt of unknown outcome | A refusal | "The outcome of an earlier attempt is unknown" |
| A refusal | Only the node's reason | "This attempt saved nothing" |
| A reopening without a verdict after 10 s | "pending, expected admitted" | Saved, without a verdict |

Tests: `savesNoClosureThatArrivesAfterTheBrowsersTimeout` and `keepsAnUnknownOutcomeAfterALaterRefusal`. `keepsThePermitOfARepeatedClosureAndReopensAllOfIt` checks v4 console 13 and 14,
which the server fixes, through the form.

A browser may itself resend a request whose reused connection breaks, and does not tell the page. If the first copy was saved and another node refuses the second, the console reports a refusal.
The form's next press finds the saved plan.
