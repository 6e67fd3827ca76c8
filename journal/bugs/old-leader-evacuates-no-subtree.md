# An old leader evacuated nothing of a pin with two subtrees

Found by the tester of the operator's tools. Script: `e2e/bugs/operator/old-leader-evacuates-no-subtree.sh`.

A leader of c593eaaa found no directory for the joined paths, called the move done, and the live pin gave `EIO`.

It has the cause, the fix and the tests of [the node that missed the upgrade](missed-catalog-node-frees-evacuated-files.md).
