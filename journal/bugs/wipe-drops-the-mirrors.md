# A wipe dropped the mirrors

A tester of the core found it with `e2e/record`, seed 6. Script: `e2e/bugs/recovery/wipe-drops-the-mirrors.sh`.

All voters were wiped and started, while a mirror kept running. Jobs went on, but the site never listed the mirror again, and once the grace had ended `status` said that all was well.
No worker used the mirror, and nothing was lost. d25255d has it too. That broke CAT15 and CAT18.

**The cause.** A mirror enrolled once, at its start, and took any later absence for a retirement.

**The fix.** It counts as retired only if it goes from the list within an epoch that had it. If a new epoch lacks it, as after a wipe or a restore, it enrols again
(`watchSite` in `internal/meta/replica/mirror.go`).

**The test.** `TestAMirrorReturnsToVotersThatLostItButNotAfterItsRetirement` in `internal/node`.

**The cost.** A mirror that is retired while it is cut off, and is left running, rejoins if the voters all restart before it hears of that.
