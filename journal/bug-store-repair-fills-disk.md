# The copy of a corrupt store fills the disk

Reports: v4 leads 15
Status: fixed

An independent tester (a model) damaged a descriptor on a node whose free space was 75% of its store. The node kept the old store, copied a peer's, and exited with `No space left` 19 times. Any disk that is over half full has this fault.

| option | assessment |
|---|---|
| wait for space, and say so (the tester's suggestion) | The node stays down until an operator deletes `corrupt-N`, which is the least safe moment for that |
| delete the old store first | It may be the last copy of some plans |
| free blocks after each checkpoint of the copy | The first checkpoint, of up to 64 MiB, can already fail |
| **free them before each checkpoint** | Chosen. A peer has just supplied those plans, and they are about to be written here |

**Fix.** `SetAsideBlocks` acts only while the free space is below 1 GiB plus twice the old blocks. It compares the last old block that the copy has passed with the new store, because `corrupt-N` can hold another cluster's data, and then punches a hole below that block. The old index, the stubs and the log stay, for which the disk reserve leaves room. A salvage reads the rest of such a store.

**Test.** `SetAsideBlocksTest`. The tester's script showed the bug on 0.4.0.
