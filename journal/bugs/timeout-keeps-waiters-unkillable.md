# Under a read timeout, a process behind a lookup died only when that failed

**Found by** the author of the fix for [K25](mkdir-makes-waiters-unkillable.md). With the catalog nodes down, a process that waited for the locks of another's lookup couldn't be killed until that lookup timed out.
Script: `mounts/timeout-keeps-waiters-unkillable.sh`.

**Cause.** The agent sent no lookup back in such a view. The second walk checks every cached name on its path, and a check that timed out would make the kernel forget a directory that is in use, with what is mounted below it.

**Fix.** Lookups are now sent back there too, and the second walk waits before its first check (`fusefs/unlock.go`). The agent expires the attributes of each directory where that walk may start: the view's top, and the thread's root,
working directory and first descriptor argument. For two seconds it lets none be cached. The walk then asks for them, and that request gives `EIO` at the first lookup's deadline, which costs no name.
A walk that starts elsewhere, as through `/proc/PID/fd` or a bind of a directory within the view, gets `EINTR` at the deadline. `fuse_dentry_revalidate` keeps the name only after that error and `ENOMEM`.

**Test.** `TestUnderAReadTimeoutAThreadBehindALookupCanBeKilled`.
