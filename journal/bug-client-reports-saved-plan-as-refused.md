# Clients, commands and examples report a saved plan as refused

Reports: v4 clients 8, v4 clients 10, v4 clients 12, and a lead of v4 clients
Status: fixed

An independent tester (a model) found that each layer decided for itself whether a failure meant "not saved".

| report | how it showed | cause |
|---|---|---|
| 8 | Python raised `SkywayError` for a gateway's `{"error": {"code": "GatewayTimeout"}}`; the plan was active. | Any code counted as the API's. |
| 10 | A resent batch returned `unauthenticated` for a booked flight. Java did the same. | The sender knew that an earlier attempt had no answer, but forgot it when a later one got 200. |
| 12 | `permit` exited with 1 and printed nothing; the permit was in force. | It read the plan again before it printed the verdict. |
| lead | The examples took a gateway's JSON 502 for a refusal. | They listed the statuses that mean "unknown", instead of those that mean "refused". |

**Fix.** A request has one fact, "may have saved" (`WriteState`; `Request.may_be_saved`). It belongs to the request and not to the retry loop, so
each flight of a batch inherits it, and its resend continues with it. Only an error with one of the API's codes, and a status other than 502 and
504, is a refusal. A flight whose every attempt was refused is now reported as refused; before, any second failure made it unknown. `permit` prints
the verdict first, and only warns if the read fails.

**Tests.** `test_client_faults.py` (see client-fault-sweep.md) and `ClientOutcomeTest.reportsFlightOfBatchAsRefusedOnlyIfEveryAttemptWas`. The tester's
scripts show 8, 10 and 12 on 0.4.0. The script of 10 no longer reaches its case, because the answer that its proxy drops is now that of the
client's first time request. With `/v1/recovery` as its preparatory read, it does, and passes.

**Cost.** None.
