# An outside issuer's keys are kept too long, or dropped too early

Reports: guards 10, guards 14, assumptions 8
Status: fixed

Independent testers (models), areas guards and assumptions, found these.

| report | how it showed | cause | fix |
|---|---|---|---|
| guards 10 | A feed delivered events 16 minutes after its key was withdrawn. | An open stream's token was verified again only after a change of the configured keys. | `TokenGrant` also does so every 10 minutes. |
| assumptions 8 | Tokens worked 62 minutes into an outage of `jwks_url`, against the promised 50. | Three caches of 50, 5 and 10 minutes add up. | The outage cache gets what the other two leave of 50 minutes. |
| guards 14 | A rotation of the cluster's own key in such an outage gave the issuer's users 503 at once. | Each change built new key sources for all issuers. | Unchanged issuers keep theirs. |

**Test.** `KeySetUrlTest`: `endsGrantOfWithdrawnKey`, `cachesKeysForAtMostFiftyMinutesInTotal` and `keepsCachedIssuerKeysWhenOwnKeyRotates`; each failed before.

**Cost.** One signature check every 10 minutes for each token with an open stream. A token's first use in an outage works for 30 to 40 minutes after its start, not 45 to 55.
