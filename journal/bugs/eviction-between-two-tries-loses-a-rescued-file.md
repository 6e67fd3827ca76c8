# An eviction between two tries loses a rescued file

- **Found by** the tester of the evacuation's fixes.
- **How it shows.** The site is that of [gapped-tries-fill-the-stores](gapped-tries-fill-the-stores.md): only one copy of a pin fits, and the source's disk can't read one file. Another file changes.
  Just as it has reached the stores, the catalog node is paused, the site prunes its snapshots, and `evict` runs in a loop. The file then gave `EIO` in 3 of 5 runs, and in none of 4 without `evict`. a95bf916 lost it in 1 of 4.
- **Cause,** not confirmed. A try that lacks room is abandoned before `copyChanges` labels what has changed, so that has no label for a moment.

**Fix:** [the changes are saved first](../range-labels.md#tries), so the try that is abandoned has nothing new. `TestAFirstCopyWithAGapIsRecordedBeforeItsTryIsGivenUp` checks that order; the race has no script.
The moment remains after a leader has died during a try, for changes that take over a minute, and for a head that comes between the two tries.
