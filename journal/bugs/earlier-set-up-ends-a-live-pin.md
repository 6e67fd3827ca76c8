# An earlier set-up's pin ends a live one

Found by a tester of the operator's tools. A trial's pin `train` was older than the site's, and so took its name.
[foreign-pins-drop-a-pinned-tree.md](foreign-pins-drop-a-pinned-tree.md) has the cause, the fix and the tests.

Script: `e2e/bugs/operator/earlier-set-up-ends-a-live-pin.sh`.
