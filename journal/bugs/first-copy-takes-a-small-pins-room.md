# A large pin's first copy takes a small pin's room

**Found by** a tester of the fixes to evacuation. One store of three was down for a while. A pin of 100 MiB then kept 153 MiB, and a later one of 30 MiB got `EIO` once the site had pruned it. It holds at 3f3afe6d, so it is a regression.

**Cause,** by reading. Since b1f2486f no try of a move is abandoned once the pin has a whole first copy, so a partial second copy stays too.

**Open.** No fix was tried. Undoing that commit would [lose the large pin's only copy](failed-move-drops-the-only-copy.md). The script isn't on `open.txt`, since its trigger isn't certain: of eight runs at once on a busy machine, none lost a file, though seven kept over 160 MiB.
