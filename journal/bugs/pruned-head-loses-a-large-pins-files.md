# A pruned head loses a large pin's files

**Found in** a reading of the fixes. Script: `e2e/bugs/source/pruned-head-loses-a-large-pins-files.sh`.

A site with `kept_for` makes no snapshot for all of that time, and then makes one and deletes the head at once. [The head's evacuation](pruned-head-loses-a-live-pins-files.md) needs room for all that a pin reaches, so a larger pin loses its changed files.

**Open.** Until the next snapshot exists, any of the pin's files may be the one that changes. So all must be kept somewhere, or the pin must never have been given.

| Option | Result |
|---|---|
| The source keeps hard links to the head's files | Tried. A link sets the ctime, so the pin's reads gave `EIO` at once. It would also break the seal, and no true snapshot can be linked from |
| The source copies the head | Not built. It takes the tree's size again on a disk that farsnap must not fill |
| Refuse a large pin on a head that is past half of its time | Not built. It spares no earlier pin, such as the script's, and stops all jobs whenever snapshots are late |
| Refuse every pin that reaches more than the stores can keep | Not built. When a pin is made, nothing tells this site from one whose next snapshot comes in five minutes. So no site with `kept_for` could run a job on a tree larger than its stores, which is what farsnap is for |

A `hold` command avoids it, and so does any snapshot in the first half of `kept_for` whose changes fit.
