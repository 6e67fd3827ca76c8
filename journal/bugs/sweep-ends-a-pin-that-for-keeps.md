# Slurm's sweep ended a pin that `--for` kept

Found by the tester of pins. Script: `e2e/bugs/pins/sweep-ends-a-pin-that-for-keeps.sh`.

A job ran `pin "$FARSNAP_PIN" --for 30d`, and the pin ended with the job.

**The cause.** Only the `unpin` command knew of `--for`. The sweep didn't, and nor did a later job with the same id, which ends its namesake's pin.

**The fix.** The catalog nodes spare a kept pin from every conditional end, in the transaction that would end it. That also covers a sweep of an earlier release, and a `--for` that arrives after the caller's list. A later job takes only the name.

**The test.** `TestNoClearingUpEndsAKeptPin`.

**The cost.** None.
