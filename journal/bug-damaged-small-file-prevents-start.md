# A damaged identity or layout file prevents every start

Reports: v4 core 8, and a lead of v4 core
Status: fixed

An independent tester (a model) flipped `format_version=4` to 5 in `identity.properties`, and every start asked for an upgrade. By reading, the tester saw that a damaged `layout.json` needs an operator too.

**Cause.** The version was believed before the checksum was compared. The layout's reader had no other source, although the node has up to three.

**Fix.** An identity whose checksum matches with version 4 is damaged, and is written again. A damaged or deleted `layout.json` is rebuilt from `data-layout/`, the node's copy in the cluster directory and the peers. The start is still refused if the result does not know every `generation-N-ID`, or has a rollback of 0.3.0, because the node could then delete current data. A damaged copy in the cluster directory is replaced from the data directory.

The same review found that an emptied `diverged.txt` let a diverged store serve again. Its existence now counts.

**Tests.** `opensWithAnyFlippedBitInIdentity` and `keepsDivergenceOfStore` in `DataDirectoryTest`, `NodeDirectoryTest`, and `test_node_replaces_its_damaged_layout_files`, which fails on 0.4.0.
