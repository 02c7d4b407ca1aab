# A repeated closure or cancellation undid a later change

Status: fixed

Found by an independent tester (a model) on two secure shards, before the release of `POST /v1/closures`. Each test is in `RepeatedClosureClusterTest`, and failed before its fix.

| fault | cause | fix | test |
|---|---|---|---|
| Close, cancel, close again: repeating the first `skyway cancel` reopened the second closure | An id named every active freeze with nearly its window | Only those below its reopening | `repeatedCancellationKeepsClosureThatFollowedTheReopening` |
| 12 of 15 closures just after another client's reopening saved nothing | `as_of` came from `/v1/recovery`, whose time was that of the last status report | It reads the clock | `closesAreaImmediatelyAfterAnotherClientsReopening` |
| A resend with its first `as_of` closed a reopened area again | A later session overrode `as_of` | The session adds at most 2 s | `resendWithSessionAboveTheReopeningSavesNothing` |
| Close for 2 h, close for 1 h, cancel the first: its delayed request extended the second | A reopening counted only if no version was active | It also counts if no active version covers the request | `delayedRequestDoesNotExtendShortenedClosure` |
| A freeze whose schedule covers no slot was resubmitted for 15 s, and always got 504 | The listing omits it | The second equal verdict ends the request | `answersClosureWhoseScheduleCoversNoSlot` |

A resend whose session covers a reopening within 2 s of its `as_of` still closes the area again. It cannot be told from a new request of a client whose time is that far behind, and closing is the safe side.
