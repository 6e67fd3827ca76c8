# A glob hides bad braces

**Found by** a tester of the workers' fixes. `warm '*/{,sub}/f1'` said that nothing matched, though files did.

**Cause.** [The refusal of an empty choice](empty-choice-evicts-the-whole-tree.md) was a dead end, which the `*` passed over like a missing name. So were the other refusals of braces.

**Fix.** After a glob, such a refusal ends the match and gives its reason (`badPattern`). That costs nothing.

**Test.** `warm.TestGlobsGoThroughALinkAndBracesMayHaveSlashes`.
