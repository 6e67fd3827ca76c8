# A writable view keeps a wrong absence

**Found by** the first tester of the command driver. Script: `e2e/bugs/command/writable-view-keeps-a-wrong-absence.sh`.

A job with a layer has looked for a file that the site's program left out. After the audit's finding that name should give `EIO`, but overlayfs has cached the absence, where FUSE can't expire it.

**Fix.** The agent reconfigures the overlay with no options. Linux then drops its unused names (`shrink_dcache_sb` in `reconfigure_super`), and absences are among them.
