# The others waited for a founder that could not start

Found by a tester of the catalog nodes. Script: `e2e/bugs/catalog/full-disk-blocks-the-restart.sh`.

All catalog nodes restarted, and the first by name had 16 MiB free. No job started, though all three were up.

**The cause.** Only the node with the newest log could found, and nothing passed over it.

**The fix.** Who founds and whose state counts are now apart. A node says how often it has lately failed to found, and the one with the fewest failures goes next.
If its own log isn't the newest it fetches that node's state (`borrow` in `internal/meta/quorum/found.go`), so this works when the sick node's log is longer, too.
`status` on any node gives the sick node's reason.

A node whose join has failed now also hears all nodes before it picks a leader, and takes the highest term: a deposed leader with a hung disk goes on saying that it leads.

**The tests.** `TestAnotherNodeFoundsOnTheNewestLogIfItsOwnerCannot`, `TestAFailedFoundingIsToldToTheOthers` and `TestAFounderThatFailsPassesTheTurnOn`.
