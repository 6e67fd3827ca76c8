# `doctor` misses a recheck in `dirs`

**Found by** the tester of the operator's tools. It named no recheck once a store's data had been moved into `dirs`.

**Cause.** It looked only for `node.dir/store`.

**Fix.** It goes by the recheck's file, and without one looks in `dirs` too.

**Tests.** `TestARecheckWaitsForALateDisk`, and the script.

**Cost.** None.
