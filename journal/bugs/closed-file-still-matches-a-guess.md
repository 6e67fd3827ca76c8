# A closed file still matches a guess

The source remembered a block with the audience that its file had when it crossed. After a `chmod 600`, another user's right guess was still referred to it.

**Fix.** Before each referral, both files are looked up in the newest held snapshot. A version that it lacks matches only files that its owner alone may write. At first it also had to be held, which [cost too much](renamed-copy-crosses-again.md).

**Cost.** Two lookups for each referred block, and none for new data. That wasn't timed. Another user's copy of a file that has since been deleted or changed crosses again.

**Test.** The script.
