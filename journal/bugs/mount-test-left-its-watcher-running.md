# A test of mounts left its watcher running

**Found by** CI. `TestAMountIsFollowedThroughARename` failed with "TempDir RemoveAll cleanup: directory not empty". On a loaded machine, 23 of 160 runs did.

**Cause.** The test started `WatchMounts` and didn't wait for it. The watcher saves its list of mounts once more when its context ends, which is just before the test's directories are removed.
The product was right: the source waits for it. `TestAMountThatNoAdoptionSawIsAGap` had the same mistake.

**Fix.** Both wait for the watcher in a clean-up that runs before the removal. No assertion changed.

**Test.** The first test itself, which then passed 320 runs of 320.

**Others of its kind.** Every `go` statement in the tests was read. Most packages' tests also ran once with a `TempDir` that listed the test's remaining goroutines before its removal, and watched 150 ms for writes. It saw no write.

| Test | Finding |
|---|---|
| Three of `control` | Each left a call running on a node that it then closed. They now wait for it |
| `lease.TestAWorkersFailedDiskEndsNoNamedPin` | The manager could record the head before the test had removed its directory, or meanwhile: a run under load got "directory not empty". With a pause of 300 ms put in there, 5 of 5 runs failed. The catalog node is now stopped for that moment, and none did |

**Cost.** None. Only tests changed.
