# Reports on 0.4.0 without an attempted fix

None is left.

## Leads on the fixes of 0.5.0

Independent testers (models) read these, and nobody has run them. [The clients](client-fault-sweep.md) have their own.

- After a rollback, `salvage` may report healthy recycled logs as unknown content.
- A failed `--adopt` leaves placeholders of lost changes, which `StoreSource.isFromAdoption` does not filter.
- An archive writes its stubs before it frees space, and `reshard` drops provisional suspensions.
- Under log writes of 3 s, `config token-keys` once timed out in a read between its steps. That was seen, not read.
- After a salvage, a flight's early versions lack `current` although a later one is active. `salvage --lost-archive` once left a gap of one position, for which `inquiry` refused the archive directory. Both were seen.
- A healthy cluster occasionally answers 503 "got no position in time", once for eight plans during a layout change beside short stalls. That was seen.
- A node whose clock was 60 days behind rejected its peers' certificates, so a bare majority that needed it did not serve. That was seen once.
- On an overloaded machine, one node stayed at "1 of 3 members have answered" for 70 s beside two serving peers. That was seen once, and its logs are gone.
- After a salvage, a lost delayed flight that is resent without `max_delay_seconds` books beside its kept amendment. With a shard down, `operator suspend` takes 30 to 42 s. Both were seen.
