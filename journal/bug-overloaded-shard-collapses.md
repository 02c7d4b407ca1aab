# One overloaded shard slows all shards

Reports: none
Status: open

On 204 machines at 150,000/s, the national corridor network's shard fell behind on all twelve nodes within 16 s. Then every node deferred about 1,400 attempts a second, and the next load, with kills, decided 77%.

**Cause,** from the simulator; it was not confirmed by a profile of those machines. Admission limits a node's own clients, but not other shards' parts, and that shard had almost no clients.
Parts stop only once its nodes are 1.5 s behind. Long before, the other shards find its votes late, and request each one every 150 ms. A request costs more than the entry, and overtakes the backlog, so the overload feeds itself.
The others meanwhile defer the undecided attempts and copy verdicts.

**Test.** `OverloadedShardTest` sends 1,000 crossing plans a second for 6 s. The other shard's three nodes need a given multiple of their threads for them. All promises hold, and the cluster recovers once the overload ends.

## Attempts

Each batch between nodes carried the sender's queueing delay and its group's. A node refused a new flight across that shard with 429, and waited eight times that delay longer before it requested a vote.
Each cell is verdicts, their longest wait in seconds, and the answers 503 or 504, of 6,000 plans.

| refusal above 80 ms of | load 1.1 | 1.25 | 1.5 | 2 |
|---|---|---|---|---|
| none, as now | 5,472; 8.9; 528 | 1,931; 10; 4,069 | 1,134; 9.4; 4,866 | 653; 9.6; 5,347 |
| the group's delay, if the node's has persisted | 4,445; 1.6; 0 | 1,827; 4.3; 3,938 | 1,397; 6.9; 4,127 | 1,002; 9.8; 4,605 |
| the node's delay, if the group has 20 ms | 3,992; 1.7; 0 | 2,208; 1.4; 0 | 2,614; 6.4; 1,760 | 584; 5.6; 4,243 |
| the node's delay alone | 3,466; 1.2; 0 | 2,225; 1.3; 0 | 1,558; 0.5; 0 | 1,073; 3.1; 0 |

The third row is the commit "Refuse plans across an overloaded shard, and request its votes later", which the next one removes. It also refuses plans in every stall of a majority, and had no run on processes.
The last row holds, but one slow node would refuse what its [handoff](load-spreading.md) decides today. Where they hold, they leave a fifth to two thirds of the capacity unused.

**Wrong guess.** I expected the group's delay to be signal enough. It needs a round trip and the workers' queues, and the requests for votes start at a lag of about 35 ms.

**Next.** Let the overloaded shard grant each neighbour a rate of parts, from its admission controller, in place of a switch. Serve a request for a vote that is still to be pushed without any work.
