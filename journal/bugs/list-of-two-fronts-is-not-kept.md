# A list that two fronts have read isn't kept

**Found by** CI. `TestAReadingListOutlivesARestart` waited a minute for a list to be saved. It passed 75 repeats afterwards.

**Cause.** A list was kept only once a follower said that it had had 16 hits. A lone front reports seldom, so a job that starts just as the first one ends can find a list of under 16 blocks.
It reaches that end and becomes a front too, and fronts never say that. CI's run left no trace of this. But a build whose lone fronts report still less often failed in the same way in 3 runs of 4.

**Fix.** A list is also kept once a front has reported 16 blocks that it already had.

**Tests.** `TestAListThatTwoFrontsHaveReadIsKept`. The test that found it is unchanged.
