# `unpin NAME` succeeds and ends nothing

A tester of the promises saw this once, with `go run ./e2e/record -seed 110112 -driver directory -read-only -sites 2 -for 3m -overlap 3 -longest 12s -faults lose-both,lose-both,lose-both,lose-catalogs,lose-source,lose-node,retire,resets,kill,snapshot`.
It has no script, and d25255d wasn't tried.

A pin was made. Within ten seconds `source.dir` and all of its site's catalog nodes were wiped twice, and two stores were restarted between the wipes. An `unpin` of its name waited through all that, and exited 0.
No node logged the pin's end. Two jobs then joined it, and it lived until it lapsed. That breaks `ended-stays-ended`. Six tries on btrfs, with one wipe or two and no store down, all held.

**A likely cause.** `bind` in `internal/reader/site/catalog.go` asks `Find` once, and keeps the answer. `spares` in `internal/meta/control` spares a pin whose id isn't the one that was seen,
and `cmd/farsnap/unpin.go` ignores what was spared. So a `Find` that answered before the pin was back would do this. Why one might is unknown.

Open.
