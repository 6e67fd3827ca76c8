# Hard links made a rule outgrow its room

Found by `lab check`, whose `kept-stays` needed up to 311 MiB for a tree of 8.

The check was then moved to a subtree without links or renames.

**The cause.** A file's size counted once for each of its names.

**The fix.** A rule remembers up to 65,536 names of files that have several and are 64 KiB or longer, and counts each such file once. The check is back on its first tree. Smaller files, and paths that overlap, still count each time.

**The test.** `TestFollowingDiffsMatchesWhatAWarmWould`.

**The cost.** 160 bytes of the index for each such name.
