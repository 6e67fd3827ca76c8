# After an upgrade, a running job has no look-ahead in its group's files

**Found by** the tester of the read path's fixes. A job with `--look-ahead` began under ca881442. After the agent's upgrade, 600 small files that only its group may read took 42 s in place of 0.6 s.

**Promise.** Look-ahead leaves out only what its user may not list or read, and jobs go on through an upgrade.

**Cause.** An earlier view's record has no `groups`, so `serveLocked` in `internal/worker/agent/views.go` restricts it to a user with none, not even the primary one. That lasts as long as the view.

**Script.** `e2e/bugs/reads/upgrade-ends-a-groups-look-ahead.sh`.

**Fix.** A view whose record has no groups looks ahead as it did before the upgrade.

**Test.** Only the script.

**Cost.** Such a view can still measure closed files, until it ends.
