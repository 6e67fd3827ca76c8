# A witness for each try

## The problem

A rescue that lacks room gives back the labels of earlier tries, unless a restore may have hidden that one of them was whole. The witnesses show a restore, but a pin was called evacuated before any had a record of that.
So catalog nodes that died within that round, and came back from disk images, freed the only copies once the pin no longer fit. With most witnesses down, the window lasted as long as they did.

No test had shown it. The one for restores copied a stopped node, which its `mark.json` and the next epoch's first record each give away. `quorumtest.Image` copies a running one, without that mark.
With it, and witnesses that lag by 0.1 s, the model of evacuation ended with no copy of blocks for which two had been promised, in both of its seeds.

## Options

| Option | Why not |
|---|---|
| Spare every try from before a restart | That is [restart-leaves-a-partial-rescue](bugs/restart-leaves-a-partial-rescue.md) again |
| Hide the change until it is witnessed | The stores, the source and each list of pins would all have to know |
| Wait for a record, and then change the pin | An image from between the two has the witnesses' revision, and lacks the change |
| Have most witnesses confirm it | Two stores of five would no longer do to save the source from filling |
| **Mark the state, wait for one witness, and take the mark off with the change** | |

An image from before the mark lacks that witness's revision, and a later one has the mark or the change. Since one witness does, a restart is proven only by all of them.
If one is down then, a partial try stays until its pin ends, which costs only room.

## What is left

An evacuation fails, and is tried again, if no witness can write for 20 s. Its hold and its labels stay.

No record may be written between a restart and the answer of most witnesses. An endangered pin can't wait for that, so after 5 s it goes on without one. If the catalog nodes die again in that state,
come back from images made before that restart, and the pin no longer fits, it can still lose its copy. Waiting would lose it in more cases: a try that isn't recorded is given back as soon as the next lacks room.

The marks are of the old kind, under the old prefix, and `unwitnessed/tried` of an earlier build counts as one.

## A review of the rewritten test

A second reader broke the code in several ways, and ran `TestARescueGivesUpATryFromBeforeARestartOnlyIfThatWasNoRestore` on each. **It is stricter than before, but had dropped the restore whose witness answers.**
In its one case with an image, the witness that knew stayed down, so nothing checked that a later revision raises a doubt. The earlier case is back, and has a twin with an image.

| Broken | The case that fails |
|---|---|
| No restart is ever proven | A restart |
| Most witnesses prove a restart, in place of all | An image, with the witness that knows down |
| A mark that is left is ignored, or the change waits for no witness | An image from while the change waits |
| `doubtTries` does nothing | Only the new one: an image whose witness answers |
| `vouch` ignores `fromBackup` and dropped voters | None. These histories raise the doubt by other ways too, and none retires a voter |
