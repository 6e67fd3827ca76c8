# A list's line of under 8 KiB was refused

The tester under stress found it. `warm --from` refused what `--record` had written.

**Cause.** The limit was `PATH_MAX`.

**Fix.** It is 8 KiB, after escapes are undone.

**Test.** `TestAPathMayHaveEightKiB`.

**Cost.** Nothing.
