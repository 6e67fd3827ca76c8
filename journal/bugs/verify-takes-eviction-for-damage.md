# `verify` takes an evicted block for a damaged one

**Found by** a tester of the operator's tools. Script: `e2e/bugs/operator/verify-takes-eviction-for-damage.sh`.

With no fault, 7 of 175 runs of `verify` on a full store that was being read said `repaired`, "1 damaged and replaced". On a site whose pins came and went, one run said `damaged`, "could not be replaced",
and exited with 3. No store logged any damage. With room for everything, all 191 runs said `sound`. d25255d has it too.

**Promise.** `verify` audits while jobs run, and reports what a bad disk, bad memory or a bug has left. An operator would suspect a sound disk.

**Cause.** `Store.check` in `internal/store/verify.go` calls `Has` and then `Get`. `Get` answers alike for a block that is damaged and for one that was evicted or reclaimed between the two, or during the read.

**Fix.** `Disk.Check` reads once, and says whether that read found the frame damaged or unreadable. Nothing else counts.

**Test.** `store.TestVerifyTakesNoBlockThatIsEvictedUnderItForDamage`. In the script, all of 342 runs said `sound`.
