# A user's link named `snapshot` chooses which directories guard views

**Found by** a tester of the workers. A `directory` source followed snapper's `lab/data/.snapshots/*/snapshot`, and `lab` had mode 750. A member made `data/snapshot`, a symbolic link to an open directory.
A stranger then read the tree in a view.

**Promise.** Users read only what the source's owners and modes allow. A user gets a view only if they could reach the live tree.

**Cause.** `LiveTree`, at `internal/source/driver/above.go:39`, gives `data/snapshot` as the live tree, and `waysTo` follows links in it. So anyone who may write to the top picks the guards.
By the same code, a link into a closed directory would lock everyone out. [Another layout](snapshots-beside-the-tree-open-it.md) misleads it too.

**Script.** `e2e/bugs/jobs/link-named-snapshot-opens-the-tree.sh`. Nothing above the top guards the views of d25255d.

**Fix.** Snapper's `NUMBER/snapshot` counts as the snapshot's name, so the live tree is `data`. Below the hidden folder's parent no link is followed, and the way ends at the last real directory.
**Test:** `TestOnlyTheUsersWayGuards`.
