# A writable view keeps a wrong absence

**Found by** the first tester of the command driver. Script: `e2e/bugs/command/writable-view-keeps-a-wrong-absence.sh`.

A job with a layer has looked for a file that the site's program left out. After the audit's finding that name should give `EIO`, but overlayfs has cached the absence, where FUSE can't expire it.

**Open.** The job has looked in that directory, so it fails at its end.
