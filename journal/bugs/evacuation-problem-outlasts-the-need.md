# `status` reports a failed evacuation that nobody wants any more

**Found by** a fixer, by reading. An evacuation fails, and the source then gets room. Nothing tries again, yet `status` said "can't evacuate" until the pins ended, and advised ending them or breaking the hold.

**Fix.** The failure is reported only while the source asks for that hold, or its pins must move on (`stuckLocked`, in `meta/replica/evacuate.go`). It isn't forgotten, so a budget that comes and goes causes no more tries.

**Test.** `replica.TestAFailedEvacuationIsAProblemOnlyWhileItIsWanted`.
