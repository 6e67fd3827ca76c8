# A failed copy can pass for a renamed one while the source isn't watching

Found while fixing [stalled-rsync-is-published](stalled-rsync-is-published.md), of which it is what remains. Script: `e2e/bugs/remaining/failed-copy-passes-while-the-source-is-down.sh`.

Against the manual, `tar` copies in place, stalls, and gives up. An old copy is then pruned. With the source down, or on another machine, only times are left, and each is what the manual's recipe and a prune would leave.
Refusing it would refuse every copy that is followed by a prune on a network file system. Only a marker that the site writes could tell them apart, and requiring one would stop the recipe from working.

Open.
