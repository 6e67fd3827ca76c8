# A store that couldn't write tripled its fetches

Found by a tester of the stores. Script: `e2e/bugs/stores/bad-disk-triples-fetches.sh`.

With one of two disks read-only, twice what was read crossed the link.

**Cause.** The store fetched before it knew that it could write, for the reader and again for the store that forwarded.

**Fix.** After a failed write it serves what it has and refuses cold blocks. It finds out by itself when the disk is mended, by writing a page. The link now carries each block once.

**Shown by** `store.TestAStoreThatCannotWriteFetchesNothing`.
