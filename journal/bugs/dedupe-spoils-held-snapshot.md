# Deduplication can set a held file's ctime

Found by a tester of the source's holds. Script: `source-holds/dedupe-spoils-held-snapshot.sh`.

When a hole replaces thousands of extents, the kernel sets the file's ctime and mtime, even in a read-only snapshot. The driver took that for an edit: the file gave
`EIO`, and the next snapshot was a full scan.

On disk it is the same as root unlocking the snapshot and punching a hole, and btrfs keeps no trace of an unlocking. Believing every such file would turn that edit into
wrong bytes. So the driver looks for a second witness. While the live file has the listed ctime, it reads both, and serves the bytes that they agree on. Another hold with the
same version serves too. A diff counts such a file as changed, and no longer gives up. My first version took the new ctime from the tree, which lacks it until the next commit.

Test: `TestAFileWhoseCtimeDeduplicationSetIsStillRead`.

A live file that has changed is the subject of [dedupe-spoils-an-old-version](dedupe-spoils-an-old-version.md).
