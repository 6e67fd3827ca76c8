# `verify --contents` doesn't end within two minutes

The last tester of the promises saw this once, with `go run ./e2e/record -seed 97101 -driver directory -sites 2 -overlap 3 -for 2m`. It has no script, and d25255d wasn't tried.

With all faults mended, `verify --all-snapshots --contents` at one site was killed after two minutes. At the other site it then took 9 s. The machine's load average was 50 to 80.
The source had restarted under three seconds before, and had lost `source.dir` about a minute before that. One of the site's stores had had bits flipped, and had been verified without `--contents`.
At its next start it still counted 13 damages, some in `.keep` files. Only a finished `verify` clears that report, so `true-status` failed too. Every read was right, including those of whole trees afterwards.

That store's audit didn't finish, and the logs don't say why. Two waits are candidates: the repair of damaged blocks in `verify` in `internal/store/verify.go`, for up to a minute,
and `open` in `internal/source/compare.go`, which has no limit while the source is unsure of its holds. A second run of the seed, on the final code and a quieter machine, verified that site in a second. No fix aimed at this.

Open.
