# Many moved files cost a rule all of its files

**Found by** the tester of the stores' fixes, with `mv incoming/* env/`.

**Cause.** [The fix for moves](moved-files-unkeep-a-rule.md) noted 1,024 names, and recorded 32.

**Fix.** The catalog already knows in which snapshot each name came to its inode. If leaving out 32 noted names isn't enough, the rule leaves out all that have come since it last fitted.
That needs no bound and no state, and also covers a move that no leader saw. The 32 stay, since a node that has caught up takes all that it missed for equally new.

**Tests.** `TestARuleThatOutgrowsItsRoomByManyMovesKeepsWhatItHad`, and the script.

**Cost.** One more count of such a rule, with a lookup for each name. A leader that skipped the snapshot in which the rule last fitted also leaves out what else came meanwhile.
