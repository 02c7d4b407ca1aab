# A CA replacement omits the new nodes of an interrupted layout change

Reports: v4 maintenance 14
Status: fixed

An independent tester (a model) replaced the CA while a `layout change` was interrupted. The repeated change then waited for ever for a node whose certificate came from the removed CA.

**Cause.** `reconfigure ca` read only the current topology. So did `reconfigure certificates`, which left the new nodes without changed API names.

**Fix.** Both take the cluster's layouts, and so the successor's nodes too.

**Test.** `test_ca_replacement_includes_the_new_node_of_an_interrupted_layout_change` fails on 0.4.0. The tester's script passes.

**Cost.** None.
