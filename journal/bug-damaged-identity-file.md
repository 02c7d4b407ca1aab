# A damaged identity file stops every start

Reports: recovery 16
Status: fixed

An independent tester (a model) of recovery found it. An empty or overwritten `identity.properties` gave "belongs to another cluster" at each start, because a missing value counted as a different one.

The node now writes an unparsable file again and keeps its data, since the log and the stores name their owner themselves. A well-formed file with another owner is still refused.

`DataDirectoryTest.rewritesDamagedIdentityAndKeepsData` shows it. It has no cost.
