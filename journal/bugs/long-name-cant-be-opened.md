# A long name couldn't be opened

**Found by** a tester who read farsnap beside its libraries. A name of 256 bytes was listed, and opened only if a listing had left it in the kernel's cache.

**Cause.** Lookups of over 255 bytes were refused, while the catalog takes 1,024.

**Fix.** Both use `tree.MaxName`, and `statfs` gives it. A long name that doesn't exist still gives `ENAMETOOLONG`. It cost nothing.

**Test.** `TestALongNameOpensByItsPath`, and `e2e/bugs/mounts/long-name-cant-be-opened.sh`.
