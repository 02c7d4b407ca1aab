# What an operator may see

## Problem

An operator must not read another's plans, but the listing, the feed and the area query all run over everyone's plans.

## Decisions

Nothing here was measured; these are judgements.

| question | options | choice |
|---|---|---|
| An operator's listing | others' entries by id; own entries only; an index by operator | Own entries, by filtering the listing. Entries by id would make an operator page through 2 million plans a day. An index is the right answer if such listings become common: a filter costs the node a scan. |
| An empty filtered page | return it with `next_after`; scan on | Scan on, because a client that pages by the last position stops at an empty page. Only the `status` filter returns empty pages. |
| Area query | own plans; others by id | Others by id, which a conflict's core reveals anyway. So an operator cannot read the authority's constraints either. |
| Another's plan by id | 404; 403 | 403. Cores already show that the id exists. |
| Whose flights did a plan withdraw | store the owner with the replacement; look it up | Look up the targets once for each feed page, and only if an operator subscribes. The disk format stays as it is. |
| Verified tokens | cache until expiry; cache briefly | At most 10 minutes, so that an outside issuer can withdraw a key. |
| An unknown key id while the key fetch is rate limited | 401; 503 | 503: the key may be new. The first test expected 401, which would tell a client with a good token to give up. |
| `/metrics` | open; any token | Any token, as `/v1/state`, which shows the same totals. |

## Ids were not anonymous

The choice of "others by id" was wrong. With 197 area reads an operator traced a rival's route, and an id's first 38 bits confirm a guess of its
operator and reference. A keyed hash would change stored ids, so rivals' flights are now absent or `redacted`, and constraints are public.

- A page's `next_after` is always a plan that the page shows. A hidden plan's position would identify it as well as its id does.
- A public constraint omits `replaces`, which names the flights that it withdrew.
- The first version read each core member, and each admitted plan's replacement, in a second request to the replica. Both are now part of the
  acknowledgement, because exclusions are 4% of the rush and so set its p99.

## Details as built

These rules and values of release 0.4.0 are too detailed for the [manual](../README.md#documentation).

Private keys, data directories, backups and archives are readable by their owner only. The APIs accept TLS 1.3 and 1.2. A handshake and the first use of a token each cost far more than a plan, so reuse both.

`skyway token --cluster DIR --operator NAME [--scope SCOPE,...] [--hours 24]` prints an ES256 JWT whose subject is the
operator. The default scope is `plans`. It takes the time and the count of the operator's revocations from a node; offline, pass that count as `--generation`.

A token's expiry also ends its feeds, and fails later
plans on an open gRPC stream.

| answer | without scope `authority` or `read` |
|---|---|
| another's flight by id or reference, its explanation, `replaces` | 403. A pending plan shows only that it is pending |
| listings, active plans, inquiries | no other operator's flight |
| conflict cores and explanations | another's flight as `redacted`, with the total load and the limit where the rule failed |
| `replaced_by`, `current` | `redacted` if that plan is another's flight, or any flight for a token with only scope `constraints` |
| another's constraints, by id or by area | `operator`, `reference` and the constraints with their `reason`, but not what the plan replaced |
| a declared overstay, or a flight with constraints | only the constraints; id and labels are `redacted` |
| feed | one's own verdicts, and the public part of a plan that withdrew or covers one's flights |
| occupancy, state | totals. In empty airspace they show where some flight goes, but not whose |

A token must have that `iss` and `aud`, an `exp`, and the operator as `sub`. Its `typ` is `JWT`, `at+jwt`, `application/at+jwt` or absent.
Scopes come from `scope` or `scp`, as a space-separated string
or an array; other scope names are ignored. Every listed issuer can name any operator. It grants `read`, `authority`, `configuration` and `recovery` only if they are in its `privileged_scopes`.
