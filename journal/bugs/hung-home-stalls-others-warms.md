# A hung home directory stalls other users' warms

**Found by** a developer, from a lead. A view was mounted in a home directory whose server hung. Another user's `warm` of a path elsewhere waited for that server. `estimate` and `evict` share the code.

**Cause.** To learn which views are hidden by other mounts, `newLocator` (`internal/worker/warm/locate.go`) opened the mount point of every view on the machine.

**Fix.** It opens a mount point only once a path has led there.

**Test.** `e2e/bugs/mounts/hung-home-stalls-others-warms.sh`.
