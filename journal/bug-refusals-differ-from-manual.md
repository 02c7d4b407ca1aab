# Some refusals differ from the manual

Reports: guards 15, clients 24
Status: fixed

Independent testers (models), areas clients and guards, found this.
Oversized gRPC messages, oversized HTTP/2 headers and some malformed tokens get other statuses than documented. Unknown gRPC fields, and a foreign `Origin` without `Sec-Fetch-Site`, are accepted.

**Cause.** The libraries enforce those limits with their own statuses, and the other checks are missing.

**Fix.** The node enforces the limits itself. `BoundedMarshaller` parses no gRPC request above 1 MiB, so a stream refuses that plan alone; above 16 MiB the call ends. HTTP/2 headers
are decoded up to 64 KiB and get 400 above 16 KiB; beyond the advertised 64 KiB the library still refuses them. Unknown fields are refused at any depth of every gRPC request.
A malformed token gets 401. Without `Sec-Fetch-Site`, `Origin` must name the request's host.

A further tester exhausted the direct memory by continuing a refused message whose status waited behind unread results. That input is now charged, and closes the connection.

**Test.** `GrpcApiTest`, `BufferLimitsTest` and `FinalRefusalTest`. All eight cases of the tester's script pass.

**Cost.** Each gRPC request is traversed once more (unmeasured). A plain-HTTP proxy in front of the console must pass `Host` or `X-Forwarded-Host`.
