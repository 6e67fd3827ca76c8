# A closed top sends linked copies again

Found by the tester of the fixes for source machines. It came with [the new audiences](public-file-shows-a-private-copy.md).

**Cause.** A linked file's other names were taken to be possibly less guarded than the top.

**Fix.** They all pass the top.

**Test.** `TestAudiences`.
