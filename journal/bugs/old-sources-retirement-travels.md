# A retirement at an old source retired the site at its new one

Found by a tester of the source. Script: `e2e/bugs/sites/old-sources-retirement-travels.sh`.

A site moved to a new `directory` source by `takeover`, and was retired at the old one. A catalog node then called the old source once more, and afterwards the new one.
The new source retired the site, stopped replication and released a pinned copy, and the job's read gave `EIO`. That breaks HOLD2, PIN1 and B12. d25255d doesn't have it.

**The cause.** A source sends its roll even to a site that it refuses (`internal/source/sync.go:86`), and the site keeps any roll that it is sent (`internal/meta/replica/lead.go:93` and `:119`).
The next source takes a later decision from any site that is in step (`internal/source/roll.go:122`). Nothing in the roll says which source decided, and the new source's own
ledger, which is whole, is overruled.

**The fix.** A source sends its roll to a site that it refuses only if it knows that site's head. That leaves the time between a move and the new source's first snapshot, when both know it.
So a source takes no roll from a site that is still at the head that it adopted. An id in the roll was rejected: a source that has lost `source.dir` has lost its id too.

Test: `TestARetirementDoesNotTravelToTheNextSource`.
