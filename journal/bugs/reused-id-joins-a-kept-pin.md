# A job with a reused id joins a kept pin

Found by the tester of the fixes to pins. Script: `e2e/bugs/slurm/reused-id-joins-a-kept-pin.sh`.

A Slurm job keeps its own pin with `pin --for`. A later job of that user with the same id joins it, and silently reads the old tree.

**The promise.** A reused job id gets a new pin, and no client sees an older snapshot after a newer one.

**The cause.** The sweep now spares the kept pin, but still unties its finished job. `dropNamesakes` finds earlier jobs only by their ties, so `findPin` goes on to the live name.

Open.
