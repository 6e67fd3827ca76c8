# An expiring head drops a file that was rescued

- **Found by** the tester of the core. Script: `e2e/bugs/source/expiring-head-drops-a-rescued-file.sh`.
- **How it shows:** a pruned pin has lost one file, a store is down, and the pin's whole tree is larger than the stores. A second file changes and is rescued, and the site prunes its snapshot on time.
  When the head has had half of `kept_for`, the stores give that only copy up, though they have room, and after an eviction it gives `EIO`. It holds while the head is young, or if the whole tree fits.
  Breaks DIR5, PIN1, and "it first gets one copy of all that it would lose" (docs/stores.md).
- **Cause:** in `internal/meta/evacuate`, `copyOnce` doesn't record a first copy with a gap if the pin has an earlier one. `errHeadExpires` then abandons that try, with its labels.
  `copyChanges` should put them back, but `move` gives it the context that `errHeadExpires` has just cancelled. `copyAll` finds no room, and each later try ends the same way.
- **Since:** two fixes meet here: [the expiring head's](expiring-head-loses-a-copied-pins-files.md) and [the lost file's](lost-file-and-down-store-stop-a-rescue.md). cbeea918 doesn't rescue the file at all.
- **Fix:** a try with a gap is added to the pin's first copies before it is abandoned, if it leads to an expiring head ([and only then](gapped-tries-fill-the-stores.md)). So its labels never lapse. Giving `copyChanges` a live context would have left a moment for an eviction.
- **Test:** `TestAFirstCopyWithAGapIsRecordedBeforeItsTryIsGivenUp`.
- **Cost:** one such try for each expiring head leaves its labels, until the pin has a first copy without a gap.
