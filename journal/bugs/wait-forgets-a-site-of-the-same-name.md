# `snapshot --wait` gives up on a live site after 15 s, if another has its name

Found by a tester of the fixes to the source and the catalog nodes. Script: `e2e/bugs/sites/wait-forgets-a-site-of-the-same-name.sh`.

Two sites have the default name, and one loses its link. After 15 s `snapshot --wait` exits 0, and new jobs at that site read the old file. With two names it
waits. d25255d took the two for one, and failed likewise.

**The promise.** TREE13.

**The cause.** `replacedLocked` (`internal/source/sites.go:84`) takes any silent site for wiped while another calls by its name, though both have called at the
same time.

**Fix.** A silent site counts as replaced only if the other first called after its last call. The source forgets that at a restart, after which a site that has yet to call again
still passes for replaced. The script is the test.
