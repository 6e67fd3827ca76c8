# A call during a stall keeps a refused retirement

**Found by** the tester of the last fixes. Script: `e2e/bugs/source/call-in-a-stall-keeps-a-refused-retirement.sh`.

The disk under `source.dir` stalls, and `holds retire` fails with "can't write its ledger". The destination calls, and is down again before the disk is back.
`status` is then clear, but the destination is retired at the source's next start. That breaks HOLD1. A destination that stays up isn't affected.

**Cause,** from the code. The call's `commitLocked` puts the roll right, and can't write the ledger. The late write then lands with the retirement.
`outlastStallLocked` in `internal/source/ledger.go` compares only `s.roll`, and so writes nothing. It should also compare the roll of `s.written.Saved`.

It is a gap in 5a7c968e, and a regression from a4eebb44. In cbeea918 the command waits for the disk. ca881442 wasn't tried.

**Fix.** The ledger that was written late is compared too, and replaced if its retirements differ or the write failed. The script is the test.

**Cost.** At most one more write of the ledger after a stall.
