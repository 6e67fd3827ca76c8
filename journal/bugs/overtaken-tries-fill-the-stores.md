# Overtaken tries fill the stores

- **Found by** the tester of the fixes to evacuation.
- **How it shows:** a pruned pin has lost a file, and a store is down. Evacuated data grows by 130 bytes for each of the pin's blocks whenever a head overtakes its try.
  After three heads a file that changes has no room, and gives `EIO` once the site has pruned its snapshots. Breaks DIR5, PIN1, and "it first gets one copy of all that it would lose" (docs/stores.md).
- **Cause:** each try labels all blocks afresh. On `ErrOvertaken`, `move` in `internal/meta/evacuate` adds a whole try with a gap to the first copies, and frees no earlier one.
- **Test:** `e2e/bugs/source/overtaken-tries-fill-the-stores.sh`.
- **Tried:** on `ErrOvertaken`, `move` abandoned such a try with `AbandonRescue`, and `copyChanges` then added only what had changed. The script still ended with `BUG` in three runs of three,
  with 10 MiB kept instead of 11. Why wasn't found. That order is also unsafe: between the two steps, a file whose snapshot has been pruned has no label on its only copy.
- **Not tried:** copy the changes first, in a try of their own, and label all blocks afresh only then. A try with a gap could then always be abandoned.
  But slices share parts and their move numbers, so that changes how every urgent move begins.
- **By reading,** a try that [leads to an expiring head](expiring-head-drops-a-rescued-file.md) adds its labels in the same way, once for each such head.

**Fixed** with [labels by range](../range-labels.md#tries): an overtaken try keeps its number, or is given up if it had only labelled again. The case of an expiring head is as it was.
