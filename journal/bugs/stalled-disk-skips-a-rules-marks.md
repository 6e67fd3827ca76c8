# A stalled disk skips a rule's marks

**Found by** the tester of the stores' fixes. Script: `e2e/bugs/keep/stalled-disk-skips-a-rules-marks.sh`. A rule was made while a store's disk stalled. It was listed as `kept`, but `evict` dropped its files.
With `dirs` that was so at ca881442, and [timing a store's only disk](stalled-label-looks-well.md) brought it to the others.

**Cause.** A disk that takes no writes evicts nothing, so its blocks counted as marked. Nothing marked them once it took writes again.

**Fix.** The store then tells the leader, as it does of a lost block, and that checks all rules.

**Test.** `TestAStoreWhoseLabelStallsSaysSoAndRefusesTheNext`.

**Cost.** One check of the rules after a stall that met any marking.
