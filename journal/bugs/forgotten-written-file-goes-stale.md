# A written file goes stale once the kernel has forgotten it

- **Found by** the tester of the fixes to writable layers.
- **How it shows.** A job appends to a file of the snapshot. After the kernel has dropped the unused names of the layer and the view, that file gives "Stale file handle". ca881442 did this only without `DIR`.
- **Promise.** A job reads what it has written (docs/writable.md).
- **Cause.** Not proved. overlayfs then finds the origin of the copy by its file handle, through `lookupHandle`, and that nameless entry seems to fail its next check. Kept layers now have `xino=on`.
- **Test.** `e2e/bugs/layers/forgotten-written-file-goes-stale.sh`.

Open.
