# A test of mounts left its watcher running

**Found by** CI. `TestAMountIsFollowedThroughARename` failed with "TempDir RemoveAll cleanup: directory not empty". On a loaded machine, 23 of 160 runs did.

**Cause.** The test started `WatchMounts` and didn't wait for it. The watcher saves its list of mounts once more when its context ends, which is just before the test's directories are removed.
The product was right: the source waits for it. `TestAMountThatNoAdoptionSawIsAGap` had the same mistake.

**Fix.** Both wait for the watcher in a clean-up that runs before the removal. No assertion changed.

**Test.** The first test itself, which then passed 320 runs of 320.
