# Reports on 0.4.0 without an attempted fix

None is left.

## Leads on the fixes of 0.5.0

Independent testers (models) read these, and nobody has run them. [The clients](client-fault-sweep.md) have their own.

- Under log writes of 3 s, `config token-keys` once timed out in a read between its steps. That was seen, not read.
- A healthy cluster occasionally answers 503 "got no position in time", once for eight plans during a layout change beside short stalls. That was seen.
- A node whose clock was 60 days behind rejected its peers' certificates, so a bare majority that needed it did not serve. That was seen once.
- On an overloaded machine, one node stayed at "1 of 3 members have answered" for 70 s beside two serving peers. That was seen once, and its logs are gone.
- With a shard down, `operator suspend` takes 30 to 42 s. That was seen.
- With the region's own node of a shard down and round trips of 120 ms, `POST /v1/closures` took 2.6 s instead of 0.44 s. That was seen. It probably misses its [first lease](closure-leases.md).
