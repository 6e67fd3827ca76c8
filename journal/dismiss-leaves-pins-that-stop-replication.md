# dismiss leaves pins that stop replication

Found by a tester of the operator's tools. A trial's pin on snapshot 3 outlived `dismiss 3`, and hid the source's own snapshot 3.
[foreign-pins-drop-a-pinned-tree.md](foreign-pins-drop-a-pinned-tree.md) has the cause, the fix and the tests.

Script: `e2e/bugs/operator/dismiss-leaves-pins-that-stop-replication.sh`.
