# An earlier set-up's store hangs a name

Found by a tester of the operator's tools. A store handed back a trial's pin `train`, and each job under that name waited for a tree that nobody had.
[foreign-pins-drop-a-pinned-tree.md](foreign-pins-drop-a-pinned-tree.md) has the cause, the fix and the tests.

After the fix the script hung in two runs of five, as a full run showed. When the trial's worker called before the first snapshot, the site took itself for wiped, and told
the source to wait for stores that the script starts only after that snapshot. A site that is new to the source no longer tells it so. The test is
`control.TestOnlyASourceThatKnewTheSiteIsToldToWaitForItsStores`.

Script: `e2e/bugs/operator/earlier-store-hangs-a-pin-name.sh`.
