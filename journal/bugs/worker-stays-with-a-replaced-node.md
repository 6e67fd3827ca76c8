# A worker stays with a replaced catalog node

A case that [replaced-node-outlasts-a-contest](replaced-node-outlasts-a-contest.md) left, **found by** its fixer and shown by a tester. Script: `e2e/bugs/catalog/worker-stays-with-a-replaced-node.sh`.

A site's catalog node is replaced, and its stores get new addresses. A worker lists both nodes. The old one boots, and the new one restarts. The worker turns to the old one and stays, so a running job's
pin lapses at the site, against PIN9 and CAT16.

**Cause.** The old node reaches no store, so it never learns that it was replaced. It accepts renewals, and `followSite` (`internal/meta/control/site.go`) calls its list of nodes confirmed, though no store has vouched for it.
A worker leaves a node only if that fails or its list is unconfirmed.

**Fix.** Once a leader has waited 5 s for the stores, its list is unconfirmed to workers, which then try their other addresses. Stores are spared that: they take an unconfirmed list only if its revision is higher,
so with a clock put back they would never enrol at wiped nodes.

**Cost.** While a site waits for its stores, each worker asks for the list again every 2 s.

**Test.** `TestANodeThatWaitsForTheStoresSendsOnlyWorkersOn`, which failed without the fix.
