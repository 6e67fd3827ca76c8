# Deduplication spoils a held file that has no witness left

Shown by the fixer of the drivers. It is what remains of [dedupe-spoils-an-old-version](dedupe-spoils-an-old-version.md). Script: `e2e/bugs/remaining/dedupe-of-both-files-spoils-the-held-one.sh`.

A hole replaces thousands of extents in a held file, which sets its ctime. If the live file was deduplicated too, or deleted, the held one gives `EIO`. If it was overwritten, those parts do.

The old extents are then freed, and the disk is as if root had unlocked the snapshot and punched the same hole in both files. Believing it would turn that edit into wrong bytes. Only a record from before could tell.

| Record | Why it wasn't built |
|---|---|
| A checksum of each file with thousands of extents | That is every large file, so the source would read most of its data at each change |
| A second snapshot of each hold | A deduplicator finds that one too |
| A received UUID, which `btrfs property set -f` clears | The ioctl unlocks a snapshot without clearing it |

Open.
