# A full disk fetched the same blocks for ever

Found by a tester of Slurm and warming. Script: `e2e/bugs/slurm/full-disk-refetches-for-ever.sh`.

A `warm` of 40 MB brought 2,469 MB across in 20 s, and kept nothing.

**Cause and fix.** As for [a disk that can't be written](bad-disk-triples-fetches.md). Now 40 MB cross, and the `warm` waits.

**Shown by** `store.TestAStoreThatCannotWriteFetchesNothing`.
