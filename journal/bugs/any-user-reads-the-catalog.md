# Any user of a source or a node could read its catalog

Found by the tester of the operator's tools. Script: `e2e/bugs/operator/any-user-reads-the-catalog.sh`.

With a `node.dir` that already existed, and no systemd, a user found the names in a closed directory.

**The cause.** Pebble leaves its modes to the umask, and only a directory that the daemon makes was closed.

**The fix.** A catalog closes its own directory each time that it is opened.

**The test.** `TestOnlyItsOwnerMayEnterACatalog`.

**The cost.** None.
