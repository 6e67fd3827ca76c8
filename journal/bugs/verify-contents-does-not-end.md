# `verify --contents` doesn't end within two minutes

The last tester of the promises saw this once, with `go run ./e2e/record -seed 97101 -driver directory -sites 2 -overlap 3 -for 2m`. Script: `e2e/bugs/sites/verify-contents-does-not-end.sh`.

With all faults mended, `verify --all-snapshots --contents` at one site was killed after two minutes. At the other site it then took 9 s. The machine's load average was 50 to 80.
The source had restarted under three seconds before, and had lost `source.dir` about a minute before that. One of the site's stores had had bits flipped, and had been verified without `--contents`.
At its next start it still counted 13 damages, some in `.keep` files. Only a finished `verify` clears that report, so `true-status` failed too. Every read was right, including those of whole trees afterwards.

**Cause.** The logs of that run don't say why the store's audit didn't finish. But `open` in `internal/source/compare.go` had a wait with no limit, which fits them. A block of an old version is in no known hold, and the
source can't call it gone while it has a hold that its catalog doesn't know. [An earlier fix](silent-site-hangs-verify.md) ended that wait only if a site was absent. Such a hold also stays while a site
may have lost pins, uses trees that the catalog lacks, or is refused, which can be a day or more. The script shows the first, and so did a second run of `e2e/record`, in which `status` had just named that wait. The store's own wait, for the repair of damaged blocks, comes once and lasts a minute at most.

**Fix.** If the catalog has every site's head and every pin's hold, no job reads from the other holds, and the block counts at once as no longer held. Otherwise the comparison waits only in the 30 seconds after a start or the beginning of a recovery. After that the store is `unchecked`, and `verify` exits 3.

**Cost.** A `verify --contents` during a long recovery must be run again, where it used to wait.

**Test.** `TestAComparisonWaitsOnlyForWhatComesSoon`.
