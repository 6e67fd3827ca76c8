# An earlier set-up's store blocks the first snapshot

Found by a tester of the operator's tools. A store handed back a trial's pin on snapshot 1 during the first scan, and the new snapshot 1 was never fetched.
[foreign-pins-drop-a-pinned-tree.md](foreign-pins-drop-a-pinned-tree.md) has the cause, the fix and the tests.

Script: `e2e/bugs/operator/earlier-store-blocks-the-first-snapshot.sh`.
