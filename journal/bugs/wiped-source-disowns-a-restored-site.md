# A source that had lost its catalog disowned a restored site

What was left of [an earlier bug](recovered-source-disowns-a-restored-site.md), found while fixing that. Script: `e2e/bugs/operator/wiped-source-disowns-a-restored-site.sh`.

`source.dir` was lost, and the source recovered. Later the site was restored from a backup older than the loss. Replication and all new jobs stopped until `takeover`, against SRC2 and CAT18.

**The cause.** The source knew an old head only by its own record of it, which had gone.

**The fix.** The site's id says as much. If that site has acknowledged a snapshot of this history, a head of its own that is earlier by both number and time came before it.
One that is later in time may be from a source that took the restored site over, and still needs the operator's word.

Test: `TestASiteRestoredFromBeforeTheCatalogWasLostIsInStep`.
