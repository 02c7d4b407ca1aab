# An erased node starts a deleted generation again

Reports: layout 1, layout 8, recovery retest 4
Status: fixed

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
member twice a second; that cost was not measured.

**The remainder.** A node with only its original files, cut off from all added nodes, saw exactly what a new cluster sees. Release 0.3.0 called that unfixable, because each option below failed.

| option | why it fails |
|---|---|
| A first start consumes a token of `init`. | The copy still has the token. |
| The added nodes revoke the original certificates. | The rebuilt nodes and their clients never hear of it. |
| Clients' sessions reveal the earlier history. | A client without a session still books the occupied cell. |
| Every first start needs `cluster bootstrap`. | `skyway node` alone would no longer make a first start. |
| Refuse changes that leave the original regions a minority. | One region could never grow to three. |

**Fix.** The files of `init` now allow an automatic first start for one hour, and the machine keeps a start marker. [First start](first-start.md) has the design, and the limit within that hour.

**Test.** `test_rebuilt_first_node_waits_while_the_added_regions_are_paused`, on the same machine and on a new one. Both fail with 0.3.0.
