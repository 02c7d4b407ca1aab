# Some refusals differ from the manual

Reports: guards 15, clients 24
Status: open

Independent testers (models), areas clients and guards, found this.
Oversized gRPC messages, oversized HTTP/2 headers and some malformed tokens get other statuses than documented. Unknown gRPC fields, and a foreign `Origin` without `Sec-Fetch-Site`, are accepted.

**Cause.** The libraries enforce those limits with their own statuses, and the other checks are missing.

**Fix.** None has been tried yet.

**Test.** `lab/known-bugs/run.py refusals-differ-from-manual`, which expects the failure.
