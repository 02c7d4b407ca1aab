# One pool of threads for a node

## Problem

An ordinary plan [waited nine times for a thread](time-table.md), six of them inside a process. On virtual machines a wake-up costs 40 to 200 µs of CPU time, and [up to 2.5 ms](idle-polling.md) on a busy host.

## Design

The protocol, the partitions, the reader and the event loops are tasks of one `StepScheduler`. A thread runs every task that has work before it sleeps. Idle threads wait in one epoll instance, and one of them gets the protocol's next deadline.
