# A western source counts `kept_for` late

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/western-source-counts-kept-for-late.sh`.

A source west of UTC that adopts a snapshot some hours after its making reads its UTC name as local time. With a `kept_for` under twice the offset, the site prunes before any evacuation or warning, and jobs get `EIO`.

**Promise.** `kept_for` counts from the date in the name, and needs a correction only for names that are not in UTC (`docs/drivers.md`).

**Cause.** `dateIn` in `internal/source/driver/directory/dates.go` takes the later of the UTC and the local reading unless that is in the future, and ignores a `Z`.

**Fix.** A name that says UTC is read so. Another counts from its earliest reading, but no earlier than the snapshot's last write. With western local names and a quiet tree, evacuation starts early by the offset.

**Test.** `TestKeptForBeginsAtTheEarliestTimeThatANameMayMean`.
