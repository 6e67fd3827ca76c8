# Config values were taken for something else

Found by a tester of the operator's tools. Script: `e2e/bugs/operator/ambiguous-values-are-accepted.sh`.

`free_floor = 0.05` meant no floor, `pin_lifetime = 86400000` meant 86 ms, `copies = 0` meant 2, and `store = "1 MB"` passed though no node starts with it.

**The cause.** The check saw a value only after TOML had rounded it, and zero stands for a key that was left out.

**The fix.** `checkWritten` (`internal/base/config/written.go`) looks at the values as they were typed. It also refuses `dir` beside `DIR`, which the library takes for
one key. A whole number of bytes from 1,000 up stays valid, as the manual allowed it.

**The test.** `TestLoadNamesTheFault`.

**The cost.** A config with such a value must be corrected before its daemon starts.
