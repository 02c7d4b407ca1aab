# `layout change` declares a group new a second time

Reports: layout 12
Status: fixed

An independent tester (a model) of layout changes found it. With one node down, two crashed after the switch and one of them lost its disk. The command
told the two empty members that their group was new, and acknowledged plans were lost.

Each round took any answering majority without a promise for a new group.

The command now stores the incarnations of the first majority in `layout-change.json`, before its statement. It repeats the statement only to them, or when
every member answers without a promise, and only if a latest read shows no handover. That read alone would not suffice: a second start before the handover
reuses the ballots of the first, whose entries a missing member still holds.

`FounderSelectorTest` shows it. In the tester's schedule the group now waits, also once the third node is back, because only that disk has voted in it (known 2).

If founders restart before their group has run while a member is down, or a run from another cluster directory must start a group, the change now waits for
every member. It can still be aborted and repeated.
