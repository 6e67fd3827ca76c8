# Pins from an earlier set-up

Found by a tester of the operator's tools, in five scripts.

**How it showed.** A worker or store that remembered a trial handed its pins back. One had the number of a live job's snapshot, and that job's tree was deleted. One had
a live pin's name, and ended it. Others hid the source's offer of their number, which stopped replication, or left a name hanging on a tree that nobody had.

**The cause.** Nothing said which state had made a pin, and the catalog nodes kept one snapshot for each number, whichever pin came first.

**The fix.** The destination can't tell an earlier set-up from its own past before a wipe, so it still takes such pins in. They just do no harm:

- Each pin has the origin of its state. One from another state never takes a name from one of this state's.
- What the catalogs and the source have under a number comes before what a pin says.
- A pin is ended once every voter has said that it lacks the tree, and the source has gone past that number without it. `dismiss` ends those on its number.
- A store whose copy names another destination is no witness, and ends nothing.

The source knows a destination by an id that the stores keep through a wipe. A state without one acknowledges nothing until a store has given it
one, or the source says that its name is free, or all its stores have answered without one.

**Tests.** `control.TestAnotherSetUpsPinGivesWay`, `replica.TestAnotherSetUpsPinHidesNothing` and `replica.TestAPinEndsOnlyOnProofThatNobodyHasItsTree`.

The names of such pins count as ended, so a job that uses one gets an error until `farsnap pin NAME`.

Script: `e2e/bugs/operator/foreign-pins-drop-a-pinned-tree.sh`.
