# Any .snap folder loses inode bits

**Found by** a reading of the code.

Under a folder named `.snap`, two directories that differ only in the top bits of their inode numbers got the same marks.

**Cause.** CephFS's mask went by the name alone.

**Fix.** It goes by the file system's type too.

**Test.** `TestOnlyCephLosesTheTopBitsOfAnInodeNumber`.
