# A restore with a lost ledger shares a closed pin

The script now holds. [Claims](../claims.md) has the rule that replaced this entry's conclusion, and what is left.

**Found by** a tester of the last fixes. Script: `e2e/bugs/operator/restore-with-a-lost-ledger-shares-a-closed-pin.sh`.

A pin is closed with `pin --share=false`, and the source hears of it. All catalog nodes and stores are then restored from an earlier backup, and `source.dir` is lost.
Another user joins the pin, and reads a file that a later `chmod` had closed. That breaks PIN7 and SEC9.

**Cause.** The fix of [restore-of-all-nodes-shares-a-closed-pin](restore-of-all-nodes-shares-a-closed-pin.md) keeps `PinMark.closed` only in the ledger. After its loss, `pinMarkLocked` (`internal/source/keptnames.go`) recalls the pins' names alone.

Open.
