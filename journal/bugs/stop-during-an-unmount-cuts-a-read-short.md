# `agent --stop` soon after `umount -l` cuts a read short

**Found by** the tester of the read path's fixes. A healthy agent was stopped while it dropped the pages of a view that had just ended. A read of 4 MiB then gave 12,288 bytes, and `dd` exited with 0. ca881442 does the same.

**Promise.** A read returns all of its bytes, or fails.

**Cause.** `endUse` takes a view out of `a.views` before `Drain`. `service.Stop` waits only for the views that are still there, so the agent exits and the connection ends in the midst of that `Drain`. By the code, the end of a `run` whose processes outlive it is the same. `farsnap unmount` is spared, since the agent waits for its calls.

**Script.** `e2e/bugs/reads/stop-during-an-unmount-cuts-a-read-short.sh`.

**Fix.** A stop waits for every view that is ending, whatever ended it.

**Test.** Only the script, since it takes a drain that lasts.

**Cost.** Nothing.
