# A slow store delays the cold reads that other stores serve

**Found by** a tester of the catalog nodes and the stores. One store of two got its requests 0.5 s late, and a job opened a cold file every two seconds. Every read took over 0.5 s,
those of the sound store too. With one store of three 0.4 s late, 60 serial cold reads took 21 s, against 14 s under d25255d, which doesn't have this.

**Promise.** Readers wait for a slow second store "not at all while it stays so" (`docs/stores.md`), and one node's fault stops no other (CAT17).

**Cause.** `queueCopy` skips the wait only while a late copy is still under way (`internal/store/fresh.go:52`). When that copy ends, the slowness is forgotten (line 58), and the next reader
waits 0.5 s again. So the sentence holds for a store that hangs, or under a steady stream, and not for one that is slow.

Script: `e2e/bugs/stores/slow-store-delays-others-cold-reads.sh`.

**Fix.** The owner marks a store whose copy was late, and waits for it again only once a copy has been on time. **Test:** `TestNobodyWaitsForAStoreUntilItsCopiesAreOnTimeAgain`.
The cost is that those blocks are answered with one copy, as `copying` shows. The tester also saw a store say `copying` throughout eight streams at 10 Gb/s, so the manual now advises `retire` on a busy site.

**That report is true.** Three stores on one busy disk were warmed at about 7 Gb/s. When 7.7 GB had crossed the link they had 8.1 GB, so nearly all of it had one copy: second copies are written after fetches.
They said `serving` about 4 s after the link was cut. Nothing was changed.
