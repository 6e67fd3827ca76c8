# A refused retirement started at a restart

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/refused-retirement-starts-at-a-restart.sh`.

The disk under `source.dir` stalls while the destination is down. `holds retire` fails with "can't write its ledger", and the source goes on as if it hadn't been run. After the source's next start the destination is retired, and replication stops. That breaks HOLD1.
Until that start, `status` also goes on saying "can't write the ledger" once the disk is back.

**Cause.** `ledger.Writer` gives the write up, but it lands later, and the roll beside the holds was written first. Nothing writes the ledger that is in force until a destination calls.

A regression from a4eebb44. In cbeea918 the command waits for the disk, with the whole source, which was worse.

**Fix.** Within 2 s of the late write's end, the source takes the retirement back and clears the problem. The script is the test.

**Left.** A source that is killed before then keeps the retirement, as after any crash during the command. `takeover` ends it.

**Cost.** One more write of the ledger after a stall.
