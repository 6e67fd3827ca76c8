# A pin from before the upgrade returns after a restore

Found by a tester of the fixes to pins and stores, by reading. `e2e/bugs/pins/old-releases-pin-returns.sh` shows it.

**How it showed.** A named pin was made under d25255d. After the upgrade and a backup, it was ended, and its name was started afresh and ended
again. After a restore of the catalog nodes the first pin was live, and the name showed snapshot 1 after snapshot 3. A pin made after the upgrade stays ended.

**The promise.** PIN3, PIN4, B2.

**The cause.** The lineage begins at the upgrade, so it doesn't cover such a pin's revision, and `control/handback.go:121` never drops it.
`endName` (line 189) then leaves the name with it, since the copy's ended pin is another.

**The fix.** A pin without an origin is older than any lineage, so a later copy that lacks it has seen it end. The test is `control.TestAPinFromBeforeTheUpgradeStaysEnded`.
