# The console loses the reason for a sign-in

Status: fixed

`ConsoleMessageTest` failed once in CI on a slow machine: the sign-in page did not say that the token had expired.

**Cause.** A page that the expiry had closed can send one more request, now without a token. Its 401 drew the sign-in page again, without the reason and without what the user had typed. The failed run's requests were not recorded, so this is from reading, and from a test that gives the same page.

**Fix.** A 401 without a token leaves an open sign-in page alone.

**Test.** `ConsoleMessageTest.keepsSignInPageWhenRequestWithoutTokenIsRefused`, which fails without the fix.
