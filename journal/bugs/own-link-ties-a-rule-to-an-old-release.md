# A user's own link tied a rule to an old release

Found by the tester of the clients. Script: `e2e/bugs/keep/own-link-ties-a-rule-to-an-old-release.sh`.

`keep ~/env`, a link to `envs/current` in a mount, kept what that meant in the mount's snapshot, for good.

**The cause.** The command resolved a local link to its end, through the links inside the view.

**The fix.** It follows a link name by name, and leaves the rest to the agent once it is in a view.

**The test.** `TestAPathAboveAJobsSubtreeMeansTheJobsView`.

**The cost.** None.
