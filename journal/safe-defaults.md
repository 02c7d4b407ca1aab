# Which defaults leaked, and what replaces them?

Independent testers (models) found three leaks that the manual only noted, or not at all.

| leak | decision | other options |
|---|---|---|
| An outside token with the common scope name `read` read every flight | An issuer grants `read`, `authority` and `configuration` only if its `privileged_scopes` has them | Prefixed names such as `skyway:read` would change every provider's set-up. A default of only `plans` would also stop emergencies and closures at the upgrade |
| A page of another site reached an insecure loopback node by DNS rebinding | Such a node refuses a `Host` that is a dotted name, unless the request has `Via` | Checking only `Origin` misses reads, which have none. `X-Forwarded-Host` cannot mark a proxy, because a same-origin page may set it; it may not set `Via`. Other insecure nodes are not checked: they do not know their balancers' names |
| Data directories had mode 755 | The node sets 700 on the directory if it owns it, and always on `state` | A `umask` in the launcher would leave existing directories open, and hide the layout copy from the administrator |

We listed every file that a node or command creates. Backups and archives start as temporary files with mode 600. Keys and restart records set their own modes.
`restore` and `reshard` write through `DataDirectory`. Session files hold only positions, and the other cluster files are public.

The stored edits got flag bits in place of a boolean, so an edit without the new fields keeps its bytes and its id.

Tests: `SecureHttpApiTest`, `HttpApiTest` and `DataDirectoryTest`.
