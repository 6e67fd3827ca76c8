# Two short spells of errors at the source pass for a long one

Found by the tester of the core. Script: `e2e/bugs/source-answers/two-short-spells-of-errors-give-eio.sh`.

The source's disk fails a read for a few seconds, and the job that waits is cancelled. The disk is then sound for 15 s, and fails for 3 s again. Another job gets `EIO` for the file at once.

**Promise.** A read gives `EIO` only after the source's disk has failed that block for 10 s (`docs/failures.md`).

**Cause.** `note` in `internal/source/serve/damage.go` ends a streak only at a success in that spot, or after ten minutes. Time in which nobody tried counts as time of errors.

Open.
