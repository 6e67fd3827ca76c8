# A retired catalog node that was emptied is refused after one failed join

**Found by** a fixer. On an overloaded machine, `TestTwoOfThreeDisksLost` waited two minutes for such a node to serve. That run's log was not kept, so the cause below comes from the code.

**Promise.** Catalog nodes can be added to a running site (CAT14), and all is well after a fault without an operator (CAT18).

**Cause.** A retired node may join only with an empty disk. It saves the state before it asks for its seat. If that call timed out, or either node died just then, the disk was no longer empty,
and each later try was refused as retired until the operator emptied it again.

**Fix.** `member.json` says `returning` from that save until the node has its seat, and such a disk counts as empty (`internal/meta/quorum/join.go`).

**Cost.** A node that dies just as it gets its seat, and is then retired again, rejoins if it is started.

**Test.** `TestARetiredNodeThatWasEmptiedRejoinsAfterAFailedTry`, which failed without the fix.
