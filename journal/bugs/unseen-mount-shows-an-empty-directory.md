# An unseen mount shows an empty directory

What remains of [mount-between-adoptions-shows-an-empty-directory](mount-between-adoptions-shows-an-empty-directory.md), **found by** its fixer. Script: `e2e/bugs/source/unseen-mount-shows-an-empty-directory.sh`.

A new mount comes, the site takes a snapshot, and the mount goes, all while the source is stopped or before it can read the table. Jobs then see what the site's snapshot has there.
The script pauses the source so that it always shows. `BRIEF=1` on the earlier script gives that one's first form, which still fails on a busy machine.

**Open, and no fix is possible.** A mount writes nothing to the directory that it covers, and the kernel keeps no record of past mounts. So the source finds the same bytes and the same table as if there had been none.
It could only refuse every snapshot that was taken while it wasn't watching, which includes the first. A source that takes its own snapshots lacks this bug.
