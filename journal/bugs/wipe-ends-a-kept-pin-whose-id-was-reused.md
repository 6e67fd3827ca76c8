# A wipe ends a kept pin whose job's id was reused

Found by the tester of the fixes to pins. Script: `e2e/bugs/slurm/wipe-ends-a-kept-pin-whose-id-was-reused.sh`.

A later job has taken the name of a pin that `--for` keeps. After a wipe of the catalog nodes about half of such pins are gone.

**The promise.** `--like` still reaches the first pin by its id, and pins outlive a wipe.

**The cause.** `putBack` adds no pin whose name a later live pin has, and leaves it to its agents. A kept pin has none. The order of the witness's pages decides.

Open.
