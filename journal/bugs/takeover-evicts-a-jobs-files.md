# A takeover evicts a running job's hydrated files, for good

Found by a tester of the core. Script: `e2e/bugs/stores/takeover-evicts-a-jobs-files.sh`.

A job has warmed 100 files into two stores with `copies = 1`, which are 83% full. A new source takes over. With nothing read or fetched since, only 83 to 87 of
the files read 30 s later, and the rest can never be fetched. Without the takeover all 100 read.

**The promise.** SRC7 and B7: after a takeover, running jobs keep what is hydrated.

**The cause.** The new source holds none of the pinned snapshots, so `internal/source/rescue.go:45` asks for a rescue of each. That gives every hydrated block
of the pin a second copy, and `internal/store/land.go:50` evicts for it: only copies of the same pin, which have no label yet. The rescue then fails for lack
of room.

**The fix.** A takeover records the head and the holds that the new source lacks as broken, so it asks for no rescue. Test: `TestAnotherSourceNeedsTheOperator`.
