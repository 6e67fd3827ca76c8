# An unrecorded number names a second tree

**Shown by** the tester of suspected bugs. Script: `e2e/bugs/source/unrecorded-number-names-a-second-tree.sh`.

Numbers are offered while the second place fails, and [a restore then leaves no trace of them](../second-place.md#numbers-that-the-place-lacks). Stopping snapshots meanwhile would let one disk stop replication, and wouldn't help if the place is lost.

**What failed.** A build leapt by a million whenever the ledger might be a copy, as if that many numbers had been reserved. This script and [restore-with-a-lost-place-waits-for-a-copy](restore-with-a-lost-place-waits-for-a-copy.md) then held.
But the stores guard against going back by numbers alone. With the newest copy deleted in the second script, a job got version 2 after 3, where today it waits. That is worse, and takes a smaller disaster.

**Two more attempts**, once the stores kept the head's UUID. The source said that it had given a number beyond all its records. A site that no store vouched for then took the next million numbers for shown. Stores that have their copies thus still guard.

| The site then | This script | What broke |
|---|---|---|
| Has the head's copy adopted again, beyond the million | Held, also with `BY=loss` | Workers guard by numbers too. With the newest copy deleted, one that came back late gave version 2 after 3, where today it waits (`pins/leap-passes-a-late-workers-mark`) |
| Waits for the site's next copy, or the operator's word | Held, also with `BY=loss` | No job started in four scripts of disasters that are survived today. One is `pins/unrecorded-numbers-hide-a-restore`, which has the same steps as this one |

**Open.** An older tree is worse than a reused number, so both were dropped. A leap would need every agent to keep the age of what it has shown, and an order of ages that holds after the source has lost its own.
With `PRUNED=1` no leap helps: the disks then have the bytes of a restore after which nothing had been published.
