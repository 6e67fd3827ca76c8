# A wiped worker's mount can't be unmounted

**Found by** a tester of jobs, in [the fix for dead mounts](dead-mount-turns-into-an-empty-tree.md). `agent.dir` was emptied while a user had a mount, and the agent restarted. `mount` there told them to unmount the view, and `unmount` told them and root that there was none. `status` has no problem for any dead mount.

**Promise.** `unmount` always works.

**Cause.** `unmountDead` (`internal/worker/agent/dead.go`) looks for the mount among the view's uses, and a view without a record has none. d25255d doesn't have it.

**Fix.** Without a record, root or the owner of the covered directory may unmount it. `status` counts dead mounts.

**Test.** `TestADeadMountFailsUntilItIsUnmounted` and `e2e/bugs/mounts/wiped-workers-mount-cant-be-unmounted.sh`.
