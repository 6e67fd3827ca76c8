# An overlay with `metacopy` cut a read short

**Found by** the tester of the clients. A job laid its own overlay over its view, and changed the mode of a hard-linked file. A read of it returned 4 of 32 MiB, and the job exited with 0.

**Cause.** The overlay shows a new inode number for such a file, and still reads the view's. So the reader seemed to wait for another file, and its request passed for read-ahead.

**Fix.** In an overlay that is no view's layer, or in a mount that is no longer listed, a number doesn't tell files apart. There a file of the same size may be the view's, for a read and for a mapping.

**Tests.** The script, and `TestNoReadIsCutShortInAnOverlayThatShowsAnotherInodeNumber`.

**Cost.** A thread whose one page of advice fails, while it waits for a file of the very same size under such an overlay, is taken for a failed reader.
