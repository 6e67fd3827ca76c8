# A closed top leaks to a guess

Found by the tester of the source. A guess matched a file that had crossed while the top admitted only root.

**Cause.** An audience left out the top's mode.

**Fix.** The top counts like any directory. See [public-file-shows-a-private-copy](public-file-shows-a-private-copy.md).

**Test.** `TestAudiences`, `TestAFileThatWasClosedOrDeletedConfirmsNoGuess`.
