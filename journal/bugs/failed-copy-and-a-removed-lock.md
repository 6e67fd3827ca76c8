# A failed copy passes for a renamed one if its parent changes at once

Shown by the fixer of the drivers. It is what remains of [failed-copy-passes-while-the-source-is-down](failed-copy-passes-while-the-source-is-down.md). Script: `e2e/bugs/source-answers/failed-copy-and-a-removed-lock.sh`.

Against the manual, `tar` copies in place and fails, with the source down or on another machine. Within 10 ms its script removes a lock beside the copy. The top's ctime and the parent's mtime
are then together, and no new name explains that. A rename leaves exactly those times, and within one tick of the kernel's clock they are equal in both cases.

Trusting only names and heard renames would end it. But that refuses every numbered copy that is there when the source starts, and all that d25255d's recipe makes on another machine. A narrower window
would refuse some of those at random, and still pass a removal in the same tick.

**No fix is possible while d25255d's recipe works.** A driver that heard nothing sees only the disk, and these two histories can leave the same disk:

| | The recipe, on a tree of two files | A failed copy of a larger tree |
|---|---|---|
| Steps | `cp -a data .new && mv .new $(date +%s)` | `cp -a data $(date +%s)` copies those two files, can't read the rest, and sets the top's attributes. Then `rm .lock` |
| The files, and the top's birth and mtime | As `cp` leaves them | The same |
| The top's ctime | The rename's | That of `cp`'s last step |
| The parent's mtime | The rename's | The removal's |
| The name | The second of the rename | The same, if it failed within the second in which it began |

The recipe's copy must be adopted and the other refused, so only the two stamps could tell. On ext4 and Linux 7.3, with a whole `cp -a` standing in for the failed one, they were equal to the microsecond after 200 of 200 renames,
and after 150 of 200 removals of a lock. So even a window of zero passes most failed copies. A rule on the name can't help either: d25255d promised no particular name, and the last row is the same in both.

A second fixer looked for a sign in the files themselves. A cut `tar` leaves its last file without its times, but a `cp` that can't read a file leaves no such sign, so that would pass the script and not end the fault.
Refusing an unproven copy that lacks files of the last would refuse the recipe's deletions, and still pass a copy that lacks only new files. Neither was built.

A third fixer weighed asking every unheard copy for the recipe's pause. That refuses the script's copy, and all of d25255d's recipe, and still passes a tool that stalls before it fails. It wasn't built either.

Open.
