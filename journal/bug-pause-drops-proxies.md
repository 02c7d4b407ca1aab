# A pause drops proxies

Status: fixed

Two of five members were down, and a third was rebooting. The other two paused for over 10 s, one after the other, and each resumed from the other. The third then waited for `cluster attest`, which 0.3.0 did not need.

**Cause.** The [pause fence](pause-fence.md) dropped the proxies, and voters without a majority cannot acquire them again.

**Fix.** A paused process keeps its proxies, and reports them only once it votes again. Its log has lost nothing, so they are as valid as those of a voter that never paused.
The health message now lists the members that are `waiting after a pause`.

**Tests.** `PauseTest.keepsProxiesThroughPauseBesideVoter` failed before. No random schedule had paused only some members for 10 s. `RandomFaultTest` now does, and passed 2,520 such seeds.
