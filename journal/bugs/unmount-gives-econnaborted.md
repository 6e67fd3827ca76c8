# An unmount gives ECONNABORTED

**Shown by** a tester of page faults. With the link cut, `farsnap unmount` failed a waiting read with `ECONNABORTED`, with or without a read timeout. MOUNT5 promises `ENOTCONN`, and `docs/failures.md` puts the other error down to a restart on an old kernel.

**Cause**, not traced. When a FUSE connection ends, the kernel gives its unanswered requests `ECONNABORTED`, and only later ones `ENOTCONN`.

**Script.** `e2e/bugs/mounts/unmount-gives-econnaborted.sh`.

Fixed since, by [the rule for failed reads](../failed-reads.md).
