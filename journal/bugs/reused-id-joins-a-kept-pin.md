# A job with a reused id joined a kept pin

Found by the tester of the fixes to pins. Script: `e2e/bugs/slurm/reused-id-joins-a-kept-pin.sh`.

A later job with the id of one that had run `pin --for` got that job's tree.

**The cause.** The sweep had begun to spare such a pin, but still untied its job. Only the tie tells a later job from that one.

**The fix.** A job stays tied while its own pin is kept.

**The test.** `TestNoClearingUpEndsAKeptPin`.

**The cost.** Such a job counts towards its user's started jobs until the pin ends.
