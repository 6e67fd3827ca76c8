# A hung store outlasts a short `kept_for`

**Found by** the tester of the operator's tools. With a `kept_for` of 14 s, one store of two was paused, and the site deleted the pin's snapshot and the head on time.
The file that changed next gave `EIO`, though the other store had room. A killed store costs nothing. Single runs lost files at 20, 24 and 30 s, and none at 36, 40, 44 and 60 s.

**Cause.** The copy of [all that a pin reaches](expiring-head-loses-a-copied-pins-files.md) begins only once its second copy is held up, and a silent store took 15 to 20 s to count as that.
The config accepts any `kept_for` of four intervals.

**Fix.** An evacuation passes over a store as soon as the failure detector has it down, as a first copy did already. So a silent store counts as a killed one after about 1.5 s.

**Test.** `e2e/bugs/source/hung-store-outlasts-a-short-kept-for.sh` and `TestASecondCopySaysAtOnceThatItWaitsForASilentStore`.

**Cost.** A short silence now ends a call, which is repeated or goes to a stand-in. A store whose disk hangs while it answers pings is still waited for, and no `kept_for` is safe if the files can't be copied in half of it.
