# A change of a pin starts over while the witnesses are slow

**Found by** `e2e/record`, with CI's options and seed 7, at a load average of 240. `pin --share=false` took 24.6 s and broke `no-stall`. New names took 3 to 6 s meanwhile.

**Cause.** This is read from the code, and fits the log, in which the attempt that changed the sharing never got to say so. An attempt commits the change, waits for the witnesses, and is given up after 2 s.
The next one has twice as long, but finds that the pin has changed since its call looked, and is refused as late. The call looks again and starts over, with a new change to witness, and again only 2 s.

**Fix.** A request that finds a later change, and the pin as it wants it, changes nothing and waits for that change's witnesses. Calls that began before it are still stopped, since the pin has changed since they looked.

**Test.** `control.TestALateRequestChangesNothing`, which now repeats such a request.
