# A remade directory lost to an earlier removal

- **Found by** the tester of the fixes to layers.
- **How it showed.** The next job didn't find it.
- **Cause.** ext4 gave it the old inode number, so it passed for a `chmod`.
- **Fix.** The inode's generation is compared too.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/remade-directory-loses-to-an-earlier-removal.sh`.
- **Cost.** None.
