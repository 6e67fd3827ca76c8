# A pin may have several subtrees

**Problem.** A job needs its environment and its data. It had to pin their common parent, often the whole tree, all of whose changes an evacuation then copies.

**Layout.** Each subtree keeps its path from the top of the tree, and the view hides the rest, so links between them work. One subtree still shows at the top, as released.

| Option | Why not |
|---|---|
| The top is the common parent | Adding a subtree would move the others |
| A mount for each, under a tmpfs | A guard, a layer and a reading list for each, and nothing for the Go client |
| One view that prunes the directories on the way (chosen) | Those keep their real modes, so the kernel guards each subtree by itself |

**Stored form.** The paths are sorted and joined by NULs, in the old field. Comparing, hiding from other users, the limit of 1,024 bytes, layers and claims then needed no change.
A second field would have needed all of them. It would be safe on an old catalog node, which takes a joined list for a missing directory, but those are upgraded together.
Whoever checks a subtree that a user gives as one string must refuse a NUL, or split it.

The outline isn't in the agent's record. A restarted agent looks it up at the first lookup, which needs the catalog nodes anyway.

**Wrong guess.** I took `lookup` and `readDir` for the only ways to list. `warm` has its own, `Sweep`, and the first test warmed six files for two.

**Cost.** `run true` took 0.12 s with one subtree and 0.16 s with 80, in single runs. They are looked up in turn.

**Test changed.** `slurm/second-flag-drops-the-first` wanted a refusal. It now wants both subtrees' files, and a refusal for two pins.
