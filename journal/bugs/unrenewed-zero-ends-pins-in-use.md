# `--unrenewed 0s` ended pins in use

Found by the tester of pins. Script: `e2e/bugs/pins/unrenewed-zero-ends-pins-in-use.sh`.

`unpin --all --unrenewed 0s` ended a mounted pin and one that `--for` kept.

**The cause.** A time of zero passed for no flag. An empty `--user` passed for none too, and ended root's own pins.

**The fix.** The command asks whether each flag was given. An empty `--user` is refused.

**The test.** `TestUnrenewedForNoTimeSparesPinsInUseAndKeptOnes`.

**The cost.** None.
