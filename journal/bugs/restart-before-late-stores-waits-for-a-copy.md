# A `directory` source that restarts before late stores answer waits for a new copy

*Replaced by [second-place](../second-place.md), and then [partly brought back](#it-came-back).*

**Found by** a tester, in what [an earlier fix](both-catalogs-lost-waits-for-a-new-copy.md) left. A source with no copy of its catalog lost `source.dir` together with the catalog node. It made its first offer and was restarted,
and then the stores started. No job started until the site made another copy.

**Promise.** A new view opens or waits (PIN16), and failures.md asks only that the daemons be started.

**Cause.** `takeFunc` (`internal/source/relist.go`) adopts the newest copy again only for a catalog that began empty, and that was known only in memory. After a restart the catalog passed for an old one.

**Fix.** The file `young` in `source.dir` says so, until a site that has stores has a head and they have shown no higher number. A later backup therefore doesn't pass for new.

**What failed.** At first the run forgot too, when the file went. A store enrols a moment before it says what it has seen, so the script still failed at times.

**Tests.** `TestADirectorySourceRemembersThatItsCatalogIsNew`, `TestABackupOfAWorkingSourceDoesNotPassForNew`, and `e2e/bugs/recovery/restart-before-late-stores-waits-for-a-copy.sh`.

## It came back

The second place replaced the file, but says nothing once it is lost too. The script went on passing only because its agent ran on and told the source of 2 before the offer. Under load the agent was late. With the agent stopped too, it failed every time.

The flag is now `young` in the ledger, and ends as the file did. It counts only in the original ledger, so that no backup passes for new. After a reboot in that time, jobs therefore still wait for the next copy. `status` asks for one whenever the source is behind too.
