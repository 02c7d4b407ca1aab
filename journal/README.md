# Journal

One file for each design decision: the problem, the options with their numbers, and what failed. The figures are those of the
time; the [manual](../README.md#documentation) describes today's product. Each `bug-NAME.md` records a bug: its finder, cause, fix, test and cost.
Its `Reports` line names each report by its tester's area and number; `known` and `K` mark one from this journal, `v4` one of the reports on release 0.4.0, and `v5` to `v8` later ones. `grep -L 'Status: fixed' bug-*` lists the open ones.
A bug file names the code and tests of its time; its scripts are in `lab/known-bugs` at commit 9e396532. [remainders](remainders.md) says what became of each case that a fix left open.
[manual-contradictions](manual-contradictions.md) settles those of the manual of 0.4.0. [targets](targets.md) puts each target of release 0.4.0 beside its measured figure.
The two `recovery-model-*.patch` files are separate changes to the C++ model of one stream, which is outside the tree. Apply one with `patch -p1`, and run its `run.sh`.

| area | entry | question |
|---|---|---|
| Latency and load | [rush-tuning](rush-tuning.md) | What limited twelve nodes at peak traffic? |
| | [time-table](time-table.md) | Where does the rush's time go on twelve small machines, and what fails first? |
| | [speed-results](speed-results.md) | What did release 0.5.0 gain on those machines, and what still stands in the way? |
| | [commit-path](commit-path.md) | Where do the milliseconds above the floor go? |
| | [cost-of-fixes](cost-of-fixes.md) | What did the bug fixes of 0.3.0 cost the rush? |
| | [zone-priority](zone-priority.md) | How does a backlog stay out of local verdicts? |
| | [thread-placement](thread-placement.md) | Why did threads wait while cores were idle, and why did runs collapse? |
| | [run-to-completion](run-to-completion.md) | What does one pool of threads for a whole node gain? |
| | [stalling-nodes](stalling-nodes.md) | What does a stall cost, and when does moving a plan help? |
| | [link-cost](link-cost.md) | How far are bytes, frames and syncs from their least? |
| | [heap-growth](heap-growth.md) | Why did young collections take over 100 ms on new machines? |
| | [few-wakeups](few-wakeups.md) | How do partitions share threads, and regions with slack their polls? |
| | [api-threads](api-threads.md) | How many threads should serve the API at each load? |
| | [marking-cycles](marking-cycles.md) | Why did the collector mark an almost empty heap? |
| | [failure-latency](failure-latency.md) | What do clients see while nodes fail and rejoin? |
| | [rejoin-time](rejoin-time.md) | What do a stop, a restart and a rejoin cost under load? |
| | [index-image](index-image.md) | How does a start avoid decoding every live plan? |
| | [lagging-node](lagging-node.md) | Why did a node that fell behind stay behind? |
| | [datagram-links](datagram-links.md) | How does a lost packet cost no round trip? |
| | [saturated-links](saturated-links.md) | How does a saturated link keep deciding? |
| | [large-payloads](large-payloads.md) | How does a large plan cross a narrow link? |
| | [five-silent-regions](five-silent-regions.md) | Why do five silent regions delay the other seven? |
| | [congestion-control](congestion-control.md) | How does TCP keep its rate under loss? |
| | [overload-control](overload-control.md) | When does a node refuse plans, and whose? |
| | [early-refusal](early-refusal.md) | How does an overload end with its cause? |
| | [charged-work](charged-work.md) | How is each request's work charged to its operator, and what goes first? |
| | [conflict-workloads](conflict-workloads.md) | Do the heavy workloads hold at 40,000 operations/s? |
| | [retry-backlog](retry-backlog.md) | How does a node keep its sockets empty although refused requests return? |
| | [input-backlog](input-backlog.md) | When should a saturated API refuse, and when leave requests in its sockets? |
| | [large-plan-bursts](large-plan-bursts.md) | Why was one operator's burst refused, or not answered in time? |
| | [memory-limit](memory-limit.md) | What happens when the live plans fill the heap? |
| | [operator-quotas](operator-quotas.md) | How much memory and airspace may one operator hold? |
| | [scaling](scaling.md) | What limits many shards on small machines? |
| | [separate-machines](separate-machines.md) | What does the rush cost on 12 to 384 unselected machines? |
| | [full-shard-on-separate-machines](full-shard-on-separate-machines.md) | Do credits hold with 12 regions of 16 shards? |
| | [idle-polling](idle-polling.md) | Why do nodes fall behind on machines with idle cores? |
| | [shard-credits](shard-credits.md) | How does a full shard bound the work that others send it? |
| | [shard-fairness](shard-fairness.md) | Who waits, and who is refused, at a full shard? |
| | [shard-map](shard-map.md) | How are zones divided between shards? |
| | [load-spreading](load-spreading.md) | How does load follow capacity? |
| | [measured-load](measured-load.md) | How does the shard map follow the measured load? |
| | [shard-packets](shard-packets.md) | What do packets cost on machines with two cores? |
| Engine | [conflict-index](conflict-index.md) | How are millions of live flights indexed? |
| | [guard-and-residue](guard-and-residue.md) | When is a plan indexed, and how does the residue wait? |
| | [executor-cost](executor-cost.md) | Where does a plan's CPU time go? |
| | [node-cost](node-cost.md) | What does a plan cost on each thread of a node? |
| | [replica-path](replica-path.md) | Which work for a plan can each replica omit? |
| | [replica-omissions](replica-omissions.md) | What can a replica omit outside the index, and how could flights avoid the national network's shard? |
| | [lane-bounds](lane-bounds.md) | Can another index omit work for the ordinary plan? |
| | [engine-hot-path](engine-hot-path.md) | What did fewer objects, lazy releases, slices and parallel loading gain? |
| | [index-boxes](index-boxes.md) | What did boxes, packed counters and fewer long-lived objects gain? |
| | [index-size](index-size.md) | Where do the index's bytes go, and what does saving them cost? |
| | [single-attempt-queue](single-attempt-queue.md) | How does a large plan stay cheap, and a cancelled one free its memory? |
| | [large-plans](large-plans.md) | How does one plan hold a 200 km route or a closure of 48,000 km²? |
| | [deferred-attempts](deferred-attempts.md) | How are plans applied above an undecided one? |
| | [corridor-solver](corridor-solver.md) | Which solver decides corridor formulas? |
| | [dense-conflicts](dense-conflicts.md) | What do dense conflicts cost every replica? |
| | [serial-rule](serial-rule.md) | How does a simple oracle replay millions of plans? |
| | [rule-version-2](rule-version-2.md) | How do the rules change under stored plans? |
| | [checkable-certificates](checkable-certificates.md) | What does a certificate prove, and how does a forged one fail? |
| | [partial-order](partial-order.md) | Which edges does the exported order need? |
| | [total-order](total-order.md) | What does the partial order gain over a total one? |
| Replication | [replication-log](replication-log.md) | How do one message and one accept rule serve every log? |
| | [replication-takeover](replication-takeover.md) | How fast is a failed stream taken over? |
| | [quiet-zones](quiet-zones.md) | How is a region's failure kept from delaying the others? |
| | [slow-minority](slow-minority.md) | How do the watermark lead and the fence replace quiet zones? |
| | [frame-pacing](frame-pacing.md) | When are frames sent and logs synced? |
| | [recovery](recovery.md) | Which disks prove that nothing is lost? |
| | [first-start](first-start.md) | What tells a new cluster from one without its data volumes? |
| | [pause-fence](pause-fence.md) | What stops the earlier process of a moved node? |
| | [needless-attestations](needless-attestations.md) | Which waits for an operator can the nodes end themselves? |
| | [machine-marker](machine-marker.md) | When may half of an even group recover a node? |
| | [forced-recovery-removal](forced-recovery-removal.md) | What must remain of a deleted recovery, for the data that it wrote? |
| | [clocks](clocks.md) | How does a cluster survive wrong clocks on a majority? |
| | [quorum-floor](quorum-floor.md) | What keeps position clocks together, and a majority with a slow disk deciding? |
| | [block-repair](block-repair.md) | How is a damaged block found, and replaced by a peer's? |
| | [damage-sweep](damage-sweep.md) | Does a node return unaided after any damage to any file? |
| | [long-history-run](long-history-run.md) | Do a restart's memory and the disk keep their sizes with many days of plans? |
| | [online-addresses](online-addresses.md) | How do addresses, the CA and suspensions change without a stop, and how are stores adopted? |
| | [cross-shard-plans](cross-shard-plans.md) | How does a plan span shards without locks? |
| | [shard-failover](shard-failover.md) | How does a request get past a shard's failed nodes? |
| | [layout-changes](layout-changes.md) | How do shards, regions and corridors change under load? |
| | [membership](membership.md) | How does the simulator run the real layout logic, and when can a corridor gain cells? |
| | [cluster-versions](cluster-versions.md) | How do two releases run together, and until when is a rollback safe? |
| | [peer-transport](peer-transport.md) | What stalls a TCP link, and what prevents it? |
| | [lasting-faults](lasting-faults.md) | How does the simulator require progress before faults are repaired? |
| | [protocol-review](protocol-review.md) | What did a review find that the simulator had missed? |
| Node | [node-structure](node-structure.md) | Why two state machines, and no engine checkpoint? |
| | [partitions](partitions.md) | How does one node decide on several threads? |
| | [configuration](configuration.md) | How do rules and settings change at one position? |
| | [successor-groups](successor-groups.md) | How does a node run two generations, and who deletes the old one? |
| | [node-health](node-health.md) | When is a node healthy, and what about stalls and full disks? |
| | [node-runtime](node-runtime.md) | Which threads, and which garbage collector? |
| | [jit-warm-up](jit-warm-up.md) | How does a new node avoid serving from the interpreter? |
| | [jit-miscompilation](jit-miscompilation.md) | Why is one compiler optimization off? |
| Storage | [write-ahead-log](write-ahead-log.md) | Which way of syncing is cheapest? |
| | [plan-store](plan-store.md) | Why are plans kept outside RocksDB? |
| | [id-runs](id-runs.md) | Why are ids kept outside RocksDB too, and terms still written at once? |
| | [maintenance](maintenance.md) | Why do restore and reshard build a new cluster? |
| | [salvage](salvage.md) | What replaces the forced recovery, and what can it still lose? |
| | [salvage-sources](salvage-sources.md) | What does each input of a salvage prove? |
| | [stored-identity](stored-identity.md) | How are foreign or missing files recognized? |
| | [retention](retention.md) | When was a plan filed, and how are old plans archived? |
| Interfaces | [http-api](http-api.md) | What does a request cost? |
| | [request-path](request-path.md) | What does a request cost its receiver, and why was that not halved? |
| | [http2-streams](http2-streams.md) | Which parts of HTTP/2 stay in the library? |
| | [filing-pipeline](filing-pipeline.md) | What happens between a request and its proposal, and what do the other interfaces cost? |
| | [safe-defaults](safe-defaults.md) | Which defaults leaked, and what replaces them? |
| | [tls-cost](tls-cost.md) | What do TLS and tokens cost, and which TLS library is cheapest? |
| | [listing-pages](listing-pages.md) | Where may a page of the listing end? |
| | [read-path](read-path.md) | How do heavy reads stay out of verdicts? |
| | [latest-reads](latest-reads.md) | What may a node without a majority answer? |
| | [partial-reads](partial-reads.md) | Which partitions must each read ask? |
| | [amend-call](amend-call.md) | How is a flight changed exactly once? |
| | [hub-scheduling](hub-scheduling.md) | How do 200 orders share one hub? |
| | [zone-sync](zone-sync.md) | How do closures follow a publisher's file? |
| | [zone-identity](zone-identity.md) | Which zone of a new file is which stored closure? |
| | [closure-leases](closure-leases.md) | How does a first closure depend on what it has read? |
| | [request-deadlines](request-deadlines.md) | Why does a deadline travel as a position, and how do clients learn the time? |
| | [python-client](python-client.md) | What should a client in another language consist of? |
| | [permits](permits.md) | Who may fly in a closure? |
| | [daily-calls](daily-calls.md) | How are alternatives found, and flights that can wait filed? |
| | [final-clearances](final-clearances.md) | Why can no withdrawal follow a clearance? |
| | [repeated-closures](repeated-closures.md) | How does a repeated closure leave one freeze, without local files? |
| | [api-authorization](api-authorization.md) | What may an operator see of others? |
| | [feed-event-state](feed-event-state.md) | From which state and time are a feed's events computed? |
| | [client-fault-sweep](client-fault-sweep.md) | What does each writing call report under each fault? |
| | [client-retries](client-retries.md) | When is resending safe? |
| | [client-multiplexing](client-multiplexing.md) | How does the client avoid multiplying connections and retries? |
| | [client-failover](client-failover.md) | How does the Java client leave a failed region? |
| | [conservative-cover](conservative-cover.md) | How do shapes become cells without missing one? |
| | [import-margins](import-margins.md) | How wide are the margins around a flight? |
| | [import-guesses](import-guesses.md) | What does the importer do where a file leaves something open? |
| | [import-allow-lists](import-allow-lists.md) | Why does the importer refuse unknown content? |
| | [console](console.md) | How does the console work without libraries or outside network? |
| Measurement | [baseline](baseline.md) | What did the first working version reach? |
| | [fault-runs](fault-runs.md) | Which black-box fault runs were made, and how much do they show? |
| | [one-machine-runs](one-machine-runs.md) | What does release 0.4.0 reach on one machine, with every answer checked? |
| | [failure-and-zone-runs](failure-and-zone-runs.md) | What did 0.1.0 measure under failures and zone policies? |
| | [workloads](workloads.md) | What makes generated traffic realistic? |
| | [isolation-benchmark](isolation-benchmark.md) | Does one operator slow the others, and what limits its largest plans? |
| | [removals](removals.md) | Which hand-written code earns its lines? |
| | [load-and-verification](load-and-verification.md) | How is a benchmark kept from flattering? |
| | [parallel-verification](parallel-verification.md) | How is a run verified that one machine cannot hold? |
| | [total-order-baseline](total-order-baseline.md) | What is a fair single-log comparison? |
| | [secure-cluster-checks](secure-cluster-checks.md) | What did long fuzzing and a first use of the commands find? |
| | [checker-review](checker-review.md) | Are the changed checkers and fault tests as strict as before? |
| | [promise-check](promise-check.md) | Does an independent black-box check find a broken promise? |
| | [reproductions](reproductions.md) | Did a redesign bring a bug back, and does the data of every release still open? |
| | [all-bugs](all-bugs.md) | What became of each bug of 0.4.0 and each later find, with which test and at what cost? |
| | [open-reports](open-reports.md) | Which reproduced faults of 0.4.0 have no attempted fix yet? |
| | [ci-time](ci-time.md) | Where does the CI spend its time, and what shortened it? |
