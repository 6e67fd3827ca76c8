# A wipe ended a kept pin whose name a later job had

Found by the tester of the fixes to pins. Script: `e2e/bugs/slurm/wipe-ends-a-kept-pin-whose-id-was-reused.sh`.

The pin didn't come back from the witnesses.

**The cause.** A pin was put back only if it could have its name.

**The fix.** A kept pin of a Slurm job comes back without it.

**The test.** `TestNoClearingUpEndsAKeptPin`.

**The cost.** None.
