# One hung file stops every comparison

Found by the tester of the core. Script: `e2e/bugs/source-answers/hung-file-stops-every-comparison.sh`.

`verify --contents` meets a hydrated file of 5 MiB whose reads hang at the source. It is ended, and the file is evicted. Every later `verify --contents` still hangs, for sound files too, and `status` has no problem. By the code, the recheck after an upgrade stops as well.

**Promise.** A file that hangs at the source delays others only briefly, and `status` names it (`docs/promises.md`, `docs/failures.md`).

**Cause.** `compare` in `internal/source/serve/compare.go` keeps one of 16 slots, which all stores share, for as long as a read hangs. Only `internal/source/link/hung.go` sets hung reads aside, and reports them.

Open.
