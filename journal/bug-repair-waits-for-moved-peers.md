# A starting node waits for ever for a block from peers that have moved

Reports: a lead on the fixes of 0.5.0
Status: fixed

An independent tester (a model) read it, and a test on real processes confirmed it. A node was down while its peers moved, and had an earlier cluster directory and a damaged block. Its load asked the old addresses, and never ended.

**Cause.** A node learns of a move from the mover, which first asks for its summary. During a load the peer port serves only blocks. The repair also took new addresses only after the load.

**Fix.** A node that has moved also announces that to a peer whose summary it cannot get. The listener of a load takes such notices, and the repair looks up the address for each request.

**Rejected.** Serving the summary during a load: it lists the shards that have run, which the node knows only once its stores are open. A first start could trust that list.

**Test.** `test_starting_node_repairs_a_block_from_peers_that_have_moved`.

**Cost.** A node that has moved makes two connections for each poll of a silent peer.
