# An evacuated file's holes need the source

A tester of the core found it with `e2e/record`, seed 95108, once its tree had very sparse files. Script: `e2e/bugs/record/evacuated-holes-need-the-source.sh`.

A file has more holes than the catalog lists, and is evacuated. A job reads all of it, or warms it, and `status` shows no store `copying`. One store is then lost, and the link is cut.
Reads of the file wait until the source is back, though the stores have all of its data and its map. That breaks `hydrated-stays`, and "a lost store costs no hydrated block". No byte is wrong or lost.
Without any loss, such a file that nobody has read yet also waits for the source, where other evacuated files don't. d25255d has neither: it kept the holes as blocks.

**The cause.** A store consults a map only after the source has answered "gone" (`internal/store/seek.go:94`), and never while the source can't be reached.
The zeros then land as if from another store (`internal/store/sparse.go:38`), so they get no second copy (`internal/store/land.go:44`). By the code, a full store doesn't keep them at all (line 52).

Open.
