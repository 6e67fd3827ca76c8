# A handover forgets the changes

Found by the tester of the source. A restored catalog node was sent the whole tree.

**Cause.** A reader kept only the trees in use.

**Fix.** It keeps those that the taker keeps, from when it joined.

**Test.** The script.

**Cost.** A reader's catalog is as large as the taker's.
