# A second read of lost bytes is cut short

**Found by** a tester of the readers. Under `--read-timeout` a job had read a file. The kernel kept its first MiB, the stores evicted it, and its hold was broken. A read of 4 MiB then returned that MiB and no error,
so `dd` exited with 0. That breaks B4, as it does [without a timeout](lost-block-cuts-a-read-short.md). d25255d has it too.

**Cause.** `View.Prepare` (`internal/reader/view/prepare.go`) takes for granted what the view has read before, and the agent hears of no read of a file that was read whole. Only a timeout then has the read [wait on](begun-read-outlasts-its-timeout.md); the kernel drops any other error.

**Script.** `e2e/bugs/users/second-read-of-lost-bytes-is-cut-short.sh`.

Open.
