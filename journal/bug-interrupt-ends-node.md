# An interrupt of a pool thread ended a healthy node

Reports: a lead of v7 clients
Status: fixed; the interrupt's source is unknown

An independent tester (a model) saw this once, on busy cores after a replacement of the CA. Five seconds after another node's SIGTERM, a node without a fault exited: the write of its restart record had raised `ClosedByInterruptException`.
Four further restarts, on a JDK that printed every interrupt, did not repeat it.

**Cause.** Since 0.5.0 the API, the links and the protocol share [one pool of threads](run-to-completion.md). An interrupt that any library aims at a thread reaches whichever task runs there next, and closes its `FileChannel`.
Neither the tester nor I found the caller. The product's own code interrupts no such thread.

**Fix.** The pool's threads ignore interrupts, and log the caller's stack. Nothing needs one: a flag stops them. Clearing the status between steps was rejected, because another thread can set it within a step.

**Test.** `StepSchedulerTest.interruptOfItsThreadClosesNoFileOfStep`.

**Cost.** None.
