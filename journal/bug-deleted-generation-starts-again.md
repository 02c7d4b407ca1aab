# An erased node starts a deleted generation again

Reports: layout 1, layout 8, recovery retest 4
Status: partly fixed

An independent tester (a model) of layout changes found it. After one region grew to three, the first node lost its disk, made a first start of the
deleted generation, and booked a full cell again. A node whose peers were all replaced while it was down never learned the layout.

The node's cluster directory still described the first layout, and it asked only the nodes of that layout.

Each node now copies its layouts into its cluster directory. Where that is read-only, and the original regions would be no majority, the command waits for
`layout.json` before the switch. Any knowledge of a change rules out a first start of generation 0, and `cluster bootstrap` is refused in later generations.
For a machine that is rebuilt from its original files, members offer their layouts to absent members, and a starting node waits while an unknown generation
connects. docs/protocol.md lists every path to a first start with its proof.

A second tester rebuilt a whole shard after a split. The other shard connected without an offer, and the first start followed after 30 s. Such connections now rule it out.

`LayoutFaultClusterTest` has a test for each mechanism.

A start beside no running majority takes 1 s longer. The peer protocol has a new document, and the systemd unit a writable directory. Members poll each absent
member twice a second; that cost was not measured. A node with only its original files that is also cut off from all added nodes sees exactly what a new
cluster sees, so no rule can stop it. It ends that generation when the first offer arrives.

**Why the remainder has no fix.** Take the output of `init` for one region. In one history it is first started on some later day. In the other it ran, grew to three regions, and is rebuilt from a copy on that
day, cut off from the added regions. The node reads the same files, the same empty directory and the same clock, and receives no message. `skyway node` must serve in the first history, so it serves in the second.
The same holds for any number of original regions, if all are rebuilt.

| option | why it fails |
|---|---|
| A first start consumes a token of `init`. | The copy still has the token. |
| The added nodes revoke the original certificates. | The rebuilt nodes and their clients never hear of it. |
| Clients' sessions reveal the earlier history. | A client without a session still books the occupied cell. |
| The files of `init` expire, and a change waits until then; or every first start needs `cluster bootstrap`. | Either would work, but `skyway node` alone would no longer make a first start, which existing deployments rely on. |
| Refuse changes that leave the original regions a minority. | One region could never grow to three. |
