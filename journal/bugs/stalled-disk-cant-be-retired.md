# A node with a stalled disk never heard that it was retiring

Found by a tester of the operator's tools. Script: `e2e/bugs/operator/stalled-disk-cant-be-retired.sh`.

`retire` of a node with both roles and a frozen disk never returned, since its store followed its own catalog node's list. The cause, the fix and the tests are in
[node-without-a-majority-hides-changes-of-stores](node-without-a-majority-hides-changes-of-stores.md).
