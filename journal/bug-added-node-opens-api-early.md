# An added node that restarts empty opens its API early

Reports: known 16
Status: fixed

The project's earlier measurements recorded that such a node answers 503 for some seconds. A rejoining node should keep its ports closed until it serves.

It reproduced with the cluster directory that the node had been given during the change. There the node is only in the successor, so it took itself for one that no client waits for.
It now also rejoins if its peers report that the change is complete.

`lab/known-bugs/run.py added-node-opens-api-early` got 503 before, and 200 in three runs afterwards. Such a node still uses the warm-up limit of a first start.
