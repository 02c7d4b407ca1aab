# No node starts after the documented upgrade

Reports: assumptions 4
Status: fixed

An independent tester (a model), area assumptions, extracted 0.2.0 over an installation of 0.1.0, as the manual said. Every node then
exited with `NoSuchMethodError`.

**Cause.** The launcher put all of `lib/*.jar` on the class path, and the old JARs sort first. Without a linkage error, the node would
have run old classes silently. `client/` collects old JARs in the same way.

**Fix.** The build writes `lib/class-path`, and the launcher uses only the JARs in it, so the earlier manuals' steps work too. Users name
`client/*` themselves, so no list helps there: the manual's `tar` now has `--recursive-unlink`, which empties each directory first.

**Test.** `.ci/test-upgrade` builds the archives of cd7baca and 3a0da642, files a plan on each, extracts the new archive over it without
`--recursive-unlink`, and resends the plan. With 3a0da642 as the new archive it fails with the reported error. The tester's script passes.

**Cost.** A JAR that an administrator adds to `lib/` is no longer loaded. No document offered that.
