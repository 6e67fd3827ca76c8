# A node's restored copy lost to an earlier write

- **Found by** the tester of the fixes to layers.
- **How it showed.** A repeated `cp -p` of the best checkpoint didn't replace another node's worse one.
- **Cause.** It has the digest and time that a step had saved, as after a `chmod` to the same mode.
- **Fix.** A file whose first block has moved, or whose inode is new, was written. The same bytes in the same blocks, with the time put back, still pass for a `chmod`: nothing in the image differs.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/nodes-restored-copy-loses-to-an-earlier-write.sh`.
- **Cost.** None.
