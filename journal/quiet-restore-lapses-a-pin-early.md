# A quiet restore lapses a pin early

A tester of the core found it by reading the fix of `restore-lapses-a-pin-early`. Here the backup is taken while the catalog node runs, and no snapshot comes and no pin is made or ended before the restore,
as where the source follows daily snapshots. A job joins an idle named pin in between. After the restore the pin lapses 22 s after that job, with a lifetime of 60 s, and its name gives an error.
`e2e/bugs/record/quiet-restore-lapses-a-pin-early.sh` shows it. After a plain restart the pin stays. It wasn't run on d25255d, which lapses the pin after any restore.

It breaks the promises that a restore loses no pin, and that a pin lapses only after a whole lifetime without a renewal.

`lostUntil` (`internal/meta/control/lapse.go:71`) protects pins only once a restore has been shown. A renewal changes no store's copy, so this restore looks like a restart, and the old stamps count.
Any founding may have lost renewals.

Open.
