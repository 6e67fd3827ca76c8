# A catalog role that was dropped without `retire` stopped new jobs

Found by reading, and shown by a tester of the remaining bugs. Script: `e2e/bugs/catalog/dropped-catalog-role-stops-new-jobs.sh`.

One of three catalog nodes was restarted as a store only, and taken out of each config's `catalogs`. After another node's restart no job started in 40 s, though both that
were left were up. Jobs didn't wait: they failed with "doesn't serve /farsnap.v2.Control/Pin". That broke CAT16 and CAT18.

**The causes.** The node kept its seat, so the restart left no majority, and the others then waited to hear from its disk. Workers also learned its address from the site, and
took its `Unimplemented` as a final answer.

**The fix.** A caller passes over a node that doesn't serve the method, unless none does (`internal/reader/site/catalog.go`).

The others can't just go on without the seat, since its disk may have the only copy of a write. So every store and mirror now answers a survey as a node that has
stopped, and never joins (`internal/meta/quorum/resigned.go`). The answer counts only under a name that has a seat. A founding retires that seat if the founder's
`catalogs` no longer lists it, so two of three can be dropped too. Until then `status` names the node.

`init --overwrite` also takes the role out of the certificate. A store's certificate is believed about where its log ends, but its state is never copied, since a store must not be able
to publish a head. If that log is newer than all others, as it can be when all stop at once, it [counts as a lost disk](store-only-node-has-the-newest-log.md).

**Not chosen.** Refusing to start the node leaves the same dead seat, and stops its store too. Retiring it at once would turn a slip in one config into a lost vote.

**The tests.** `TestANodeWithoutTheCatalogRoleIsPassedOver` in `internal/reader/site`. In `internal/meta/quorum`: `TestANodeThatIsNowOnlyAStoreStopsNoRestart`,
`TestAResignedNodeStillLendsItsLog` and `TestAResignedNodeWithoutASeatIsNotHeard`.

**The cost.** A survey dials a node that is down twice. A node that was once a voter keeps its last control state in memory.
