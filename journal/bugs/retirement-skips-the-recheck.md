# A retirement skips the recheck

**Found by** the tester of the operator's tools. Old stores handed a wrong block to new ones, which served it for good.

**Cause.** The recheck belonged to a store, though blocks move.

**Fix.** A put or a reply says that it has blocks which await their recheck. The receiver lists them in memory and compares them with the source. Before it writes them, its file says that all are due, so a restart forgets nothing and the format stays as it was. Marking a whole stretch of ids instead would never end, since any two stores that read from each other would keep renewing each other's doubt.

**Tests.** `TestNoBlockEscapesItsRecheckByMoving`, and the script.

**Cost.** The source reads a moved block once more. A store that restarts with such blocks, or gets over 262,144 at once, rechecks all of its own.

`TestNoBlockMovesBeforeItsRecheck` required the wait that doubled the blocks. `TestNoBlockEscapesItsRecheckByMoving` replaces it.
