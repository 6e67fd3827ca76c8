# A store that is killed in its first start never starts again

A tester of the promises found it with `e2e/record`, seed 110104, which wiped a store and killed it just after its start. Script: `e2e/bugs/stores/store-killed-at-first-start-never-starts.sh`.

A store with a new or wiped disk is killed, or loses power, while it syncs its format file. Each later start then fails with `is in "format-3.tmp", and this release reads up to "format-3"; run the release that wrote it`,
which names no remedy that exists. A catalog node in the same process stays down with it. No data is lost. It breaks `recovers` and `no-crash`, and d25255d has it too.

**The cause.** `claimDir` in `internal/store/disk/disk.go` writes the file through a temporary name, which `CheckFormat` takes for another release's.

**The fix.** `CheckFormat` passes over temporary files, which the start then deletes.

**The test.** `disk.TestAFirstStartThatWasKilledIsRepeated`.
