# Tries with a gap fill the stores

- **Found by** the tester of the fixes to evacuation.
- **How it shows:** a pin is near the end of `kept_for`, only one copy of it fits, and the source's disk can't read one of its files. Evacuated data grows by 130 bytes for each of the pin's blocks with each head.
  After a few heads a file that changes has no room, and gives `EIO` once the site has pruned its snapshots. Breaks DIR5, PIN1, and "it first gets one copy of all that it would lose" (docs/stores.md).
- **Cause:** each try labels all blocks afresh. When the second copy lacks room, `spareGappedCopy` adds that whole try to the first copies. Only a first copy without a gap frees those labels, and it needs room for its own.
- **Since:** [the fix for a rescued file](expiring-head-drops-a-rescued-file.md). Before it such a try was abandoned, and `copyChanges` added only what had changed.
- **Fix:** a try with a gap is spared only if it leads to an expiring head, which would cancel `copyChanges`. Any other that lacks room is abandoned, and `copyChanges` adds what has changed.
- **Tests:** `e2e/bugs/source/gapped-tries-fill-the-stores.sh`, and "no room for two" in `TestAFirstCopyWithAGapIsRecordedBeforeItsTryIsGivenUp`, which had asserted the fault.
- **Cost:** between the abandonment and `copyChanges`, the files that changed last have no label, and may have to be fetched again.
