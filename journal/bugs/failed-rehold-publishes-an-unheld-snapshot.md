# A failed second hold published an unheld snapshot

**Found by** the tester of the operator's tools. Script: `e2e/bugs/source-machines/failed-rehold-publishes-an-unheld-snapshot.sh`.

A taker adopted a copy, and died before anybody else had it. The next taker released that copy as a stray, found it in the catalog's copy, and offered it though `hold` had failed. The site pruned it, and a job got `EIO`.

**Cause.** Strays were released once the destinations had listed their pins, even if the catalog's copy was yet to be read. A second `hold` may fail, since the first usually still stands.

**Fix.** No stray is released until the source has seen whether that copy must be restored. The first hold then stands.

**Test.** `TestNoStrayIsReleasedBeforeTheCatalogsCopyIsWeighed`, and the script. In its first form only one command failed, which the source's later retries hid. Now `hold` fails for that copy until the next is published.
