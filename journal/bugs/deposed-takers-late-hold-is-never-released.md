# A deposed taker's late hold is never released

**Found by** the tester of the operator's tools. Script: `e2e/bugs/machines/deposed-takers-late-hold-is-never-released.sh`.

The taker's machine froze as it began `hold`. Another took over, and released that snapshot in time. The first thawed and held it, so the site can never prune it. No job is hurt.

**Cause.** The fence is checked only before the command, and a reader forgets its own records.

**Open.** No fix was built. The old taker can't release it, since the new one may need it by then. Left to try: a mark beside the reigns for each `hold`, as for each `release`, by which the taker releases a name that it doesn't hold.
