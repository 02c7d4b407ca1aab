# A closure's id confirms a guess of its permits

Reports: K22
Status: open

Found by reading. Other operators read all of a closure but its `exempt_operators`. Its id is a hash of the whole content, so they can test guesses of that list.

No fix was built. These were considered:

| option | why not |
|---|---|
| Leave the list out of the id | Two closures that differ only in their permits would be one plan, and the second would get the first one's permits. |
| Hide the id from other operators | Conflicts, clearances and the events `closure` and `reopened` name closures by it. |
| A random `retry_count` | It has 31 bits, so it only slows the guesses. |
| A secret salt in the freeze | It would work, but needs a field of cluster version 6 in every codec. A resend must repeat the salt, so only its sender can choose it, and plain HTTP requests would stay as they are. |
| A salt that the node derives from the content and a secret of the cluster | Every resend would repeat it, for any client. But a closure that is resent across the finalization, or a restore with another secret, would get a second id and outlive its cancellation. That is worse than this leak. |

Test: `test_id_of_a_closure_confirms_no_guess_of_its_permits` in `test_clients.py`, which is expected to fail.
