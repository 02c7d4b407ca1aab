# What should a client in another language consist of?

A dispatcher in Python needed about 60 lines for sessions, failover and the feed. Two of the usual generators failed on a schema named `Configuration`, and `openapi-typescript` made defaulted fields mandatory.

| question | chosen | rejected, and why |
|---|---|---|
| Types | `TypedDict`s from a script of 60 lines, committed and compared in a test | openapi-generator's models: a module for each schema, and their validators raise on a new value of an enumeration, such as a new denial. `datamodel-code-generator` would replace the script, but was not available to test |
| HTTP | `httpx`, whose exceptions tell an unsent request from a lost answer | `http.client`: it needs a connection pool of our own |
| Routing | The given endpoints, in their order | Discovery and shard routing, as in Java: they need H3 and the zone function, and save one hop inside a region |
| A pending plan | Resent | Polling: a second code path for the same answer |

`httpx` splits lines at U+2028, which a reference may contain, so the feed splits bytes itself. The test that kills or pauses the first node uses such references.

In the OpenAPI file, `const` without a `type` became `Any` in Python, and `default` made a field mandatory in TypeScript. Both are gone from the bodies.
