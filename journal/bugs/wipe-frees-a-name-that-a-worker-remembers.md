# A wipe of all nodes frees a name that a worker remembers

**Found by** a tester. Script: `e2e/bugs/pins/wipe-frees-a-name-that-a-worker-remembers.sh`.

A site loses the data of its catalog nodes and stores, which on a site of one node is one disk. The source and the worker keep theirs. An ended name, and a live one that was made with the link cut, then get
a newer tree on the very worker that showed the older, against TREE3 and PIN3. The manual says that names among an agent's last 256 count as ended. d25255d frees them too.

**Cause.** `hearShown` (`internal/meta/control/shown.go`) drops pins of another origin, and wiped catalog nodes always have a new one. So [the worker's word](name-gets-another-tree-without-a-place-for-a-copy.md) counts after a restore, but after no wipe.

**Fix.** A pin of another origin now closes its name too, if the site has never used that name. It ends no pin.

**Cost.** A worker from an earlier set-up looks the same, so the names that it had there are refused until `farsnap pin NAME`.

**Test.** `TestAWorkersNamesStayEndedAfterAWipeOfAllNodes`, which failed without the fix.
