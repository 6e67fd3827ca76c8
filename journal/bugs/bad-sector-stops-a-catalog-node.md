# A bad sector under a catalog node is never taken for damage

Found by a tester of the core. Script: `e2e/bugs/catalog/bad-sector-stops-a-catalog-node.sh`.

One sector of a table on the only catalog node gives `EIO`. With the source up, no snapshot is applied in 60 s, and a job can't list the tree. With the same
bytes zeroed and no error from the disk, the node fetched its tree again in seconds.

**The promise.** SRC2, TREE12, CAT18.

**The cause.** As in [bad-sector-stops-the-source](bad-sector-stops-the-source.md): `internal/catalog/catalog.go:217`, so `take` in
`internal/meta/replica/follow.go` never drops the catalog.

The fix and the tests are there too.
