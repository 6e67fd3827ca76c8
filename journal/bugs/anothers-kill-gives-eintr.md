# Another's kill turns a read timeout into `EINTR`

**Found by** a tester of the workers. A directory of a view with `--read-timeout` was bound elsewhere, as into a container. With the catalog node paused, a `stat` waited there, and a process behind it was killed.
At its timeout the `stat` failed with "Interrupted system call".

**Promise.** `--read-timeout` fails a call with `EIO`.

**Cause.** `sendBack` expires only the directories where it expects the second walk to start. This walk enters at the top of the bind mount, so its first request is a lookup, which `holdIfSentBack` ends with `EINTR`, at
`internal/worker/fusefs/unlock.go:206`. The search for killed waiters covers the whole machine, so the killed process need not be in this view.

**Script.** `e2e/bugs/jobs/anothers-kill-gives-eintr.sh`. d25255d passes, since it sends no lookup back under a timeout.

**Fix.** `sendBack` also expires the directories of views that are bound in the thread's mount namespace. It finds them through the kernel's cache alone, which takes Linux 5.12.
On an older kernel, or if the cache lacks the way to the bind, the call still ends with `EINTR`. **Test:** `TestUnderAReadTimeoutAThreadBehindALookupCanBeKilled`.
