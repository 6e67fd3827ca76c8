# The test of a burst counted other writes

**Found by** CI, on a loaded machine. `TestEachJobInABurstGetsOnePin` took 98 s, and failed by three writes.

**Cause.** It allowed etcd's revision to rise by 301 while 300 pins were renewed. The leader also records every ten seconds that it is alive. With pauses put in and each write logged,
the test failed likewise: 300 renewals, and three writes of `~alive`. The product was right. A fast run saw no tick, so it would also have passed with 300 needless writes.

**Fix.** The test stops the leader's timed work and begins a tick itself. It then requires exactly 300 writes of 1,500 renewals, and none of 1,500 more. It fails if every renewal writes.

**Two other tests** were compared with those of d25255d, and made stricter:

| Test | Change |
|---|---|
| `TestMostStoresKnowAHeadBeforeItIsPublished` | It is back, with a store that hangs. Its successor had only a store that fails at once, and looked at the head after a `pin`, which waits for the stores too. The old test let a head go on after 2 s of silence; this one forbids that |
| `TestAStoresWordEndsNoPin` | It judges once the store's copy has been taken in whole, and not at the first moment that looks right. It has the old case, without a source, and a copy from the future. Only that last case fails if any newest copy may end pins |

**Another dependence on time.** On a starved machine a test's restore took over a minute, so the site pinned its head, as it should after a long stop, and a comparison of pins failed.
The tests' list of pins now leaves those out. `TestAnOldStateKeepsItsHeadAndTheNextForALifetime` checks them, and that a short stop makes none.
With about two cores for 32 tests at once under `-race`, ten more tests of `control` failed; those that we read had found no majority for two minutes. With `-parallel 8`, at half that load, all passed.
