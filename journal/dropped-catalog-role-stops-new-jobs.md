# A catalog role that is dropped without `retire` stops new jobs

Found by reading, and shown by a tester of the remaining bugs. Script: `e2e/bugs/remaining/dropped-catalog-role-stops-new-jobs.sh`.

One of three catalog nodes is restarted as a store only, and taken out of each config's `catalogs`. The manual says to retire it first, but nothing refuses. After another node's restart
no job started in 40 s, though both that were left were up. In one run none started even before that restart. Jobs don't wait: they fail with "doesn't serve
/farsnap.v2.Control/Pin". `status` names the node. That breaks CAT16 and CAT18.

**The causes.** The node keeps its seat, so the restart leaves no majority, and the others then wait for all three. Workers also learn its address from the site, and take its
`Unimplemented` as a final answer (`internal/reader/site/catalog.go:135`).

Open.
