# The manual's command published the remains of a failed copy

**Found by** a tester of the drivers' fixes. The command ran out of room, and was run again once there was some. Jobs read the first run's cut and empty files with no error, beside a directory `data`. d25255d has it too.

**Promise.** B1, B3, DIR4.

**Cause.** The command (`docs/drivers.md:67`) leaves `.new` behind when it fails or is interrupted. The next `cp -a` then copies into `.new/data`, and the rename vouches for all of it.

**Test.** `e2e/bugs/drivers/recipe-publishes-a-failed-copy.sh`.

**Fix.** The recipe first removes `.new`. The script runs the manual's own line.
