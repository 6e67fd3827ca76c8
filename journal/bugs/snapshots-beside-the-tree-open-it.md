# A `.snapshots` folder beside the tree opens it to everyone

**Found by** a tester of the workers. `lab`, of mode 750, held the subvolume `data` and the folder `.snapshots`, and a `directory` source followed `lab/.snapshots/data.*`. A user who could reach
neither `lab/data` nor any snapshot read the files in a view. With the folder named `snapshots` they were refused.

**Promise.** Users read only what the source's owners and modes allow. A user gets a view only if they could reach the live tree.

**Cause.** `LiveTree`, at `internal/source/driver/above.go:34`, takes the parent of any `.snapshots`, `.snapshot` or `.snap` for the live tree. Here that is `lab`, so `WaysTo` records only what lies above `lab`,
and the snapshot's top has the mode of `data`. Whoever reaches a match must search that folder's parent too, so counting the parent unless the match is a snapshot of it would keep nobody out wrongly.

**Script.** `e2e/bugs/jobs/snapshots-beside-the-tree-open-it.sh`. d25255d has it too, since nothing above the top guards its views.

**Fix.** Nothing tells the two layouts apart for sure, so `WaysToHidden` is right for both. The folder's parent counts, unless the snapshot's top has the same owners, mode and ACL.
For a part of a snapshot, the snapshot's own directories above that part count too. **Test:** `TestOnlyTheUsersWayGuards`.

**Cost.** The source doesn't know where a tree beside the folder lies, so a bind mount of that tree doesn't open its views.
