# An eviction between two tries loses a rescued file

- **Found by** the tester of the evacuation's fixes.
- **How it shows.** The site is that of [gapped-tries-fill-the-stores](gapped-tries-fill-the-stores.md): only one copy of a pin fits, and the source's disk can't read one file. Another file changes.
  Just as it has reached the stores, the catalog node is paused, the site prunes its snapshots, and `evict` runs in a loop. The file then gave `EIO` in 3 of 5 runs, and in none of 4 without `evict`. a95bf916 lost it in 1 of 4.
- **Cause.** A try that lacks room is abandoned before `copyChanges` labels what has changed, so that has no label for a moment.

[Saving the changes first](../range-labels.md#tries) only narrowed it. The moment remained after a leader had died during a try, for changes that took over a minute, and for a head between the two tries.

**Fix.** As soon as a first copy with a gap is whole, `keepChanges` labels what it has added under the number of the earlier first copies, which no abandonment takes. If even those labels lack room, the whole try stays.
The same three cases had left a second set of labels for good when a head overtook the try, so `overtaken-tries-fill-the-stores` failed on a loaded machine.

A first version labelled the changes again even if the try had such a number itself, and could be overtaken meanwhile. Each failed that script.

**Test.** The model test evicts all that it can at the moment of each such abandonment. `TestAFirstCopyWithAGapIsRecordedBeforeItsTryIsGivenUp` has the order of the steps.
