# A failed copy passes for a renamed one if its parent changes at once

Shown by the fixer of the drivers. It is what remains of [failed-copy-passes-while-the-source-is-down](failed-copy-passes-while-the-source-is-down.md). Script: `e2e/bugs/remaining/failed-copy-and-a-removed-lock.sh`.

Against the manual, `tar` copies in place and fails, with the source down or on another machine. Within 10 ms its script removes a lock beside the copy. The top's ctime and the parent's mtime
are then together, and no new name explains that. A rename leaves exactly those times, and within one tick of the kernel's clock they are equal in both cases.

Trusting only names and heard renames would end it. But that refuses every numbered copy that is there when the source starts, and all that d25255d's recipe makes on another machine. A narrower window
would refuse some of those at random, and still pass a removal in the same tick.

Open.
