# A wipe of the catalog nodes makes `retire` report success

Found by a tester of the fixes to pins and stores, by reading. `e2e/bugs/pins/wipe-ends-a-retirement-early.sh` shows it.

**How it showed.** All catalog nodes were wiped while `retire` waited for a hand-over. It then said "is retired; stop it". With that store stopped
and the link cut, 11 of 20 hydrated files read, with `copies = 1`. d25255d has it too. Now new jobs may also wait for that store, which is still a voter.

**The promise.** STORE17, B7.

**The cause.** `control/retire.go:119` takes a name that the site doesn't list for retired. A retiring store never enrols again
(`store/roster.go:167`), and one that isn't listed never finishes its hand-over (`store/retire.go:21`).

**The fix.** `retire` waits until the site names the store as retired. A retiring store that finds itself unlisted, or listed as staying, enrols again as retiring.
`store.TestARetiringStoreRemindsASiteThatHasForgotten` shows the second part, and only the script the first.
