# A closed folder of copies guards them

**Problem.** The `directory` driver left a folder that only root may enter out of the users' way, guessing that they reach the live tree elsewhere.
In `source/root-only-copies-are-readable`, uid 65534 could read neither the live file nor its copy, and read it in a view.

**Rule.** The folder counts, unless `ignore_folder_mode` is set. That key ignores it whatever its mode, so no mode is interpreted any more.

The same leak was open under any folder named `.snapshots`, `.snapshot` or `.snap`, which was always ignored.

| For those | Result |
|---|---|
| Go on ignoring them | A leak wherever the folder lies beside a closed tree |
| Always count them | Snapper makes its folder 0750, so all its users would lose their views |
| **Count them, unless btrfs says that the match is a snapshot of the folder's parent** | The live tree is then known, and its own way decides |

**Cost.** Sites with a root-only folder and an open tree must set the key. `doctor` names the folder. Pins from before the upgrade keep their ways, since a view never changes.

**Tests replaced.** Three cases of `TestOnlyTheUsersWayGuards` now want a guard: root's folder of copies, the hidden folder, and the one that only looks like snapper's.
New cases have the key, and `TestSnappersFolderGuardsOnlySnapshotsOfAnotherTree` has real snapshots.

## Second reading

The changed cases ask for more than before, and `source/root-only-copies-are-readable` ends in BUG on c593eaaa.

Closing the folder had no effect until the site's next copy, and neither had opening it, which is `doctor`'s remedy. The folder's guards are now among the rules under which a snapshot is adopted,
so a change costs one more walk (`source-answers/closed-folder-waits-for-a-new-copy`). Comparing all of the ways in each interval was rejected, since users own some of those directories and could force walks.

`upgrade/closed-copies-stay-readable` ends in BUG on the commit before its fix. Both Go tests fail if hidden folders are ignored again.

## A last copy that has been altered

It can't be walked again, so it kept its old ways. A problem in `status` would have left the door open, and adopting it as it is would publish what nobody sealed.
So the driver copies its manifest under a new UUID: the same tree, with today's ways. `upgrade/altered-closed-copy-stays-readable` ended in BUG before that.
A manifest of c593eaaa has no gaps, so a walk of the altered copy adds them for the names that the manifest has (`upgrade/altered-copys-mount-stays-empty`).

A last copy that was deleted is repeated too, since its hydrated files can still be read (`source-answers/closed-folder-of-a-deleted-copy`). The driver says which snapshot it repeats, so the source needs no diff.
My first version would have opened the tree when the closed folder itself was deleted. Guards that went with the snapshot now stay.
