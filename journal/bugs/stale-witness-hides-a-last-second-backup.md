# A stale witness hides a backup from the last second

Left by [the fix for restores in place](stale-witness-hides-a-restore-in-place.md). Script: `e2e/bugs/pins/stale-witness-hides-a-last-second-backup.sh`, which stages the timing. It is open.

A catalog node is backed up, confirms a change to a name, and dies, all within a second. The backup is written over its files, one witness is stale and the others are wiped. The change is then undone.

**The cause.** `mark.json` is replaced up to a second after a change, so that backup has the last mark.

**Not tried.** Most catalog nodes would have to replace their marks before a change is confirmed. That adds two syncs on each to every new name and head, and a way for followers to report theirs.
