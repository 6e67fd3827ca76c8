# A lost disk costs fresh fetches, though no store says `copying`

K16, shown by a tester of the remaining bugs. Script: `e2e/bugs/remaining/lost-disk-costs-fresh-fetches.sh`.

While a job reads cold files, `status` shows both stores serving. One's disk is lost and the link is cut, and some files that the job had read then wait for the link. It is a race, so the
script loses up to eight disks. A loss 15 s after the job cost nothing. `docs/stores.md` allows this (STORE4), but `docs/promises.md` says that a lost store costs no hydrated block.

**The cause.** A block is served before it has its second copy, and a store says `copying` only for copies that are 10 s late (`copyLate`, `internal/store/copy.go:62`).

Open. The blocks cross again once the link is back.
