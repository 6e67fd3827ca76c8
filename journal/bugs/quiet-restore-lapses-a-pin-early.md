# A quiet restore lapses a pin early

A tester of the core found it by reading the fix of `restore-lapses-a-pin-early`. Here the backup is taken while the catalog node runs, and no snapshot comes and no pin is made or ended before the restore,
as where the source follows daily snapshots. A job joins an idle named pin in between. After the restore the pin lapses 22 s after that job, with a lifetime of 60 s, and its name gives an error.
`e2e/bugs/recovery/quiet-restore-lapses-a-pin-early.sh` shows it. After a plain restart the pin stays. It wasn't run on d25255d, which lapses the pin after any restore.

It breaks the promises that a restore loses no pin, and that a pin lapses only after a whole lifetime without a renewal.

**Cause.** Pins are protected only once a restore has been shown. A renewal changed no store's copy, so this restore looked like a restart.

**Fix.** The first renewal after a pause now changes the pin, and so goes to the stores at once. A pin that is renewed all the time needs none of that, since a backup has it as fresh.
Counting idleness from every start was rejected: where the nodes are stopped for a nightly backup, no pin would ever lapse.

**Cost.** One more write to the stores for such a renewal. A join doesn't wait for it, so a renewal in the last moment before the disks are lost can still go unseen.

**Test.** `TestARestoreThatLosesOnlyARenewalIsShown`, and that script.
