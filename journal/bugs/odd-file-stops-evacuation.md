# One slow pin stopped all evacuation (K23)

Found by a tester of the stores. Script: `e2e/bugs/stores/odd-file-stops-evacuation.sh`.

One pin reached a sparse file of 60 TB. Another pin's 8 MiB weren't evacuated in a minute, and `status` didn't say why.

**Cause.** One round ran at a time, its search waited for each pin's batches, and no pin moved until all had. The zeros are [another bug](many-holes-keep-the-hold.md).

**Fix.** A round lists the files first, and each pin's move then ends by itself. A list that grows too long is replaced by a search of its own. The next round starts after 3 s
at most, so quick moves still share one next hold. A move that waits for stores shows in `status`, and one whose pins have ended stops.

**Shown by** `evacuate.TestAMoveThatIsStuckHoldsUpNoOtherAndEndsWithItsPins`.
