# Console

## Problem

The console must work without outside network, under a Content-Security-Policy of `'self'` only, with
the caller's token, and must not slow a node that decides thousands of plans a second.

## Decisions

No alternative below was built or measured; each was rejected from the constraints.

| Question | Chosen | Rejected |
|---|---|---|
| Cell geometry | `GET /v1/grid`, from the H3 library that the node already loads | h3-js and a map library: a second H3, and a map library without tiles adds only panning |
| Other nodes' state | The serving node collects `/v1/status` from all API ports, at most once a second | Requests from the browser need CORS and a weaker policy, and a route to every node. The replication status alone covers one shard, and lacks recovery details and latency. Adding them to replication frames would change the protocol for a display. |
| Caps and freezes | `kind=constraints` on the active-plans query, which reads only the constraint index | Filtering in the browser or the API layer loads every flight of a city from the store on the executor thread, at each refresh |
| Where the map opens | The densest area among up to 400 recent plans | Scanning occupancy has no bound on area or time |
| Lint and format | Biome from npm, in `.ci/run` only | Prettier through Spotless would make `bin/test` need Node.js |

## Wrong guesses

- The active-plans query was assumed to return corridor constraints. It reads only the tiles of cells,
  so `kind=constraints` also visits the tiles of the corridors through the area.
- The floor first used the smoothed round trip, which includes queueing: 55.6 ms on a link of 51 ms.
  That flatters the comparison, so the status now also has the minimum round trip.
- Ids were shortened to their first 10 digits. The first screenshot showed different plans with the same
  label, because plans with one operator and reference share that prefix. The console now shows the last 8.
