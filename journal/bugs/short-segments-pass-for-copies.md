# Segments that were cut short passed for copies

Found by a tester of the stores. Script: `e2e/bugs/stores/short-segments-pass-for-copies.sh`.

A store restarted with its segment files truncated. `status` allowed another disk to be replaced, and about 25 of 60 evacuated files were then lost.

**Cause.** Repair took the index's word that a frame was there.

**Fix.** A frame beyond its file's size at start counts as missing. That alone would miss a file that was overwritten, so a store also reads all its evacuated frames after each
start and after any damage, and shows as `copying` until it has. Evacuation, retirement and the dropping of a third copy always read the frames that they count.

**Cost.** Each start reads up to 40% of the disk in the background.

**Shown by** `store.TestAStoreThatRestartsWithBadFramesIsRepairedBeforeItSaysSo`.
