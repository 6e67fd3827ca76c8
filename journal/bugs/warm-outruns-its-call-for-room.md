# A `warm` outruns its call for room

**Found by** a run of all scripts on a busy machine, where `stores/ended-jobs-fail-a-large-warm.sh` failed once. Script: `e2e/bugs/stores/warm-outruns-its-call-for-room.sh`. It is open, and cbeea918 has it too.

**How it shows.** A `warm` of 80% of the stores evicts its own files, spares those of ended jobs, and fails with a clear message.

**Cause.** `Task.Run` in `internal/worker/warm/warm.go` fetches while it counts, and [calls the stores](ended-jobs-fail-a-large-warm.md) only once the count is done. By then the fetches may have filled them.
A list whose end comes late makes that certain. That the other script failed by the same race is from reading: its ended jobs had lost 7 MiB, so the call did come.

**Not tried.** After a late call the `warm` could fetch its cold files once more. The client would have to send its list a third time.
