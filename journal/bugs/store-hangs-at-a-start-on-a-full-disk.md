# A store that starts on a full disk hangs for good

Found by a tester of the operator's tools. Script: `e2e/bugs/stores/store-hangs-at-a-start-on-a-full-disk.sh`.

A store with 60 MiB that it could evict is started while its file system has no free block. It neither evicts nor serves, and doesn't exit, so systemd doesn't restart it. It goes on
hanging after room is made. `status` says that it doesn't answer, and offers `retire --dead`, though its disk is whole. A catalog node in the same process waits too. d25255d hangs likewise.

**The promise.** STORE14, B7 and CAT18.

**The cause.** `pebble.Open` waits for a flush. The manifest's write fails, which halts the database, so `guardedFS`
fails every later try, and Pebble tries for ever.

**Fix.** The store first tries a write. If the disk has no room, it deletes the index and makes another from the segments and labels: on the disk if that freed enough, and otherwise in memory [until there is room](index-stays-in-memory-unreported.md).
That counts as no damage. Test: `disk.TestADiskThatFilledWhileItWasClosedOpensAndReads`.

**What failed.** At first the new index was opened without a trial of its own, which could hang too. The script also showed a second fault: the store left a sixteenth of its capacity free, which was more than it had,
so it evicted everything and could fetch nothing. It now leaves a sixteenth of the room that it has (`disk.TestAFileSystemFarSmallerThanTheCapacityStillHoldsFrames`).

**Cost.** Such a start reads each segment's table. A disk that fills in the instant between the trial and the opening can still hang it.
