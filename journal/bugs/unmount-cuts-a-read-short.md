# An unmount cuts a read short

**Shown by** a tester of page faults. With the link cut, `dd` waited in a read of 4 MiB whose first block was hydrated. After `farsnap unmount` it had copied 256 KiB, and exited with 0. In a view with a read timeout the read fails. That breaks B4 and MOUNT5.

**Cause.** As for [a lost block](lost-block-cuts-a-read-short.md), the kernel drops a read's error once it has copied anything.

**Script.** `e2e/bugs/mounts/unmount-cuts-a-read-short.sh`.

Fixed since, by [the rule for failed reads](../failed-reads.md).
