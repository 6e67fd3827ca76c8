# A `directory` source with no place for a copy misses a restore that wiped stores hide

What remains of [restore-passes-a-late-pin-of-plain-copies](restore-passes-a-late-pin-of-plain-copies.md), **found by** its fixer. Script: `e2e/bugs/remaining/restore-is-missed-without-a-place-for-a-copy.sh`.

The source can't write beside its snapshots, and `catalog_copy` isn't set. `source.dir` and the catalog node are restored, the only store is wiped, and the worker of a newer pin is paused.
A new job got snapshot 2, after 3 had been shown. That pin's hold may also be released, against PIN1.

**Cause.** Only the paused worker has a record of the later numbers.

**Tried and undone:** [doubting every restart that the stores can't vouch for](restore-passes-a-pin-that-is-heard-late.md). It would keep the hold, but not the order of numbers, and it stopped releases for a pin lifetime after every upgrade.

Open.
