# A closed file still matches a guess

Found by the tester of identical contents. After a `chmod 600`, another user's right guess was still referred to the file.

**Cause.** The source remembered a block with the audience that its file had when it crossed.

**Fix.** Before each referral, the first copy is looked up in the newest held snapshot. A version that it lacks matches only files that its owner alone may write. At first it also had to be held, which [cost too much](renamed-copy-crosses-again.md).

**Test.** `TestAFileThatWasClosedOrDeletedConfirmsNoGuess`.

**Cost.** One lookup for each referred block. Another user's copy of a file that has since been deleted or changed crosses again.
