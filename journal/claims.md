# Pins must be claimed after a restore that nothing vouches for

This replaces the source's list of named pins, and its copy beside the holds. [The stores as witnesses](head-without-witnesses.md) stay.

## The problem

When the catalog nodes and the stores go back together, nobody at the site knows which names were made, ended or closed since. The site tried to prove each such
change from the source's list of pins. Five scripts showed gaps in that proof: a second restore, a pin that an agent had handed back, a backup from an older release, an end
that the source never heard of, and a lost ledger. `one-pin-name-gives-two-trees` showed the reverse: a name made in an outage was on no list, so it counted as new. No list can
close these, since a name can change while the link is cut.

## The rule

One record, the *amnesia*, holds the first revision after the restore (`internal/meta/control/amnesia.go`).

- A named pin that was neither made nor claimed since is unclaimed. One whose sharing wasn't set since is private.
- For a pin lifetime, or until `dismiss --names`, a name is made only with `pin --afresh`, or if the caller knows it to be new.

An amnesia begins in three cases:

1. No store has an intact copy, or a loss has been shown and most have none. Stores that were retired during the wait count as lacking one.
2. The operator runs `dismiss --witnesses`.
3. The source or an agent knows of a confirmed revision that the stores lack. That catches disk images, and is all that is left of the source's list: one number.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| An idle pin | Keeps its hold, unclaimed | A 12-line prototype ended it. The five scripts held, but a queued job lost its tree |
| How pins are marked | By comparing revisions with one record | Rewriting every pin costs in proportion to all pins, and can stop half way |
| The owner's word | `pin --claim` | Plain `pin NAME` is what a nightly script runs, so it would revive the ended pin as before |
| Slurm's sweep | Renews, but claims nothing | It has its pins from the restored list, so it knows no more than the site |
| A job tied to a user's name | Refused until the claim | The name may have been started afresh for another job. A job does claim its own pin |
| A blackout that costs one store of two | No amnesia, unless a loss is shown | A fault must need no operator. With one store, or all lost, it can't be told from a restore, and needs claims |
| Telling a restored catalog disk by its inode | Not built at first, but [later](bugs/stale-witness-hides-a-restore.md) | A restore that leaves unchanged files alone keeps the inode. It would be one more inference with a gap |
| An agent's last 256 names | Kept | They still help after `dismiss --names`, and against disk images with the link cut |

**Slurm.** A job submitted after the restore is new. For any other, the step asks the controller, but only after a refusal, so other times cost nothing. A job had no view if all its
restarts were farsnap's own requeues, which note their count in `AdminComment`. Without that note, the outage of the restore itself would requeue the queue and then fail it.
An array needs all its tasks listed, and none started before the restore. Noting every job's start in Slurm was rejected: it costs two calls for each job, and a
site that overwrites the comment would get a second tree, not a refusal. The times come from two machines' clocks.

**A lapse that no worker has seen** (`overdue.go`). This was rejected once, because a site between bursts would evacuate dead pins until it was full. Now such a pin ends in place of its evacuation,
or when the stores have no room for its next move. An old copy of a site can still release a live hold, if a worker that never heard of the move calls it, or if the source is over its budget.
The source then sees exactly what it sees when the workers have died.

**Telling agents of each head.** `Site` is too large to send for each head, and a renewal comes only every 30 s. So each agent has a stream of a few bytes, fed from the node's memory. With 2,000 connections,
both ends in one process on a loaded machine, five heads took 307, 79, 73, 76 and 82 ms of CPU, against 3 ms with none. That is about 40 µs an agent, so about 0.4 s a head for 10,000, over all nodes and workers.
A trial with 10,000 timed out in its handshakes. Each agent also syncs one small file for each head, which a job's start used to do. An idle agent of an earlier set-up now remembers too much, as a busy one did.

## Why disk images have no full fix

Take a blackout at time T, and a restore of every disk to its image from T. Cut the link in both, and let every agent that ran after T be off. Each process then reads the same bytes and gets the same
messages in both, and a blackout can last as long as the images are old, so the clocks agree too. The site must act alike in both. After the blackout jobs must start on the head of T without the source.
After the restore that head is older than one that was shown. Only somebody who was there after T can tell them apart: the source, an agent, or the operator, who
[marks the stores](../docs/failures.md#restoring-disk-images). [Other ideas](bugs/disk-images-hide-a-restore.md) were weighed before.

The same holds if the catalog nodes are restored, most stores are wiped, and one store has been down since the backup, while the source heard of no change. That is a blackout with lost disks, byte for byte.

## Wrong guesses

- A store's copy of format 1 was first counted as vouching, for the sake of upgrades. `old-backup-revives-an-ended-pin` failed. Such a state lists no voters, so it needs no exception.
- When the source is wiped with the catalog nodes, the site may get a new id, and whole stores look like another site's. Their pins came back unclaimed. Most of them being intact now counts.
- Slurm's time of start was first taken for a job's first view. Jobs that had waited through the restore were refused, or waited out their timeout. A refused task of an array now notes that for the others, and an `srun` on one node counts as new.
- The Slurm step first asked again on the same connection, and hung. It now opens another, with a new pidfd.

## Scripts and tests that changed

| What | Change, and why |
|---|---|
| `second-restore-revives-an-ended-pin`, `old-backup-revives-an-ended-pin`, `restore-revives-a-pin-ended-in-an-outage`, `restore-of-all-nodes-revives-an-ended-pin`, `handed-back-pin-returns-after-a-restore` | `pin NAME` is repeated with `--afresh` only if its refusal says so. A plain `pin` that gives the old snapshot is still a bug |
| `lone-nodes-lost-files-wait-for-no-store` | `dismiss --stores` in place of `--witnesses`, and `status` must name it. `--witnesses` is used while stores are only down. Its site accepts one copy |
| `namesake-of-an-absent-site-inherits-ended-names` | `dismiss --names` first, if `status` asks for it. Nothing else tells that site from a wiped one |
| `marked-disk-images-wait-for-the-source`, `disk-images-free-a-name`, `wipe-of-both-sites-frees-a-name` | New. The last two cover what the source's list did |
| `control/unlisted_test.go`, `TestARestoreGivesNoSecondTreeToANameThatTheSourceKnows`, `source/keptnames_test.go`, the names in `source.TestFrozen` | Deleted with the list. `amnesia_test.go` checks the promises |
| `control/untold_test.go` | Deleted with the doubt about numbers, which only a source without a second place raised |
| `TestWithEveryDiskLostALivePinsNameGivesNoSecondTree`, `TestALiveNameGetsNoSecondTreeAfterARestoreOfEverything` | The refusal has new words. In the second, the pin that must still start has no name |
| `TestAStoreThatWasRestoredTooIsNoWitness`, `TestARestoreThatWipedStoresHideReleasesNothing` | The new pin has no name, and the lost name must be refused |
| `TestAfterARestoreANameWaitsForTheAgents`, `TestAWipedDestinationIsSeededAgain`, `TestAnyOneWitnessShowsARestore`, `TestAPinThatIsHeardOfLateGetsItsTreeBack` | The new name is made afresh. The last also claims its idle pin |
| `TestAPinThatWasEndedWhileLostKeepsItsNameEnded`, `TestANameThatOnlyAWorkerRemembersGetsNoSecondTree`, `control.TestFrozen` | `dismiss --names` comes before the same checks. The last also claims its pin |
| `TestDowntimeDoesNotAgeAPin`, `TestAfterARestoreEachPinHasAWholeLifetime` | A worker calls after the restart |
| `lab check` | `restore-site` must refuse a new name, and then claims and dismisses. `jobs-start` excuses those two refusals during that fault alone |

`e2e/record` is unchanged: none of its faults loses most stores with the catalog nodes.

## Second reading

By somebody who wrote none of it.

**The changed scripts.** On the last release, the four that revive a pin, `one-pin-name-gives-two-trees`, `namesake-of-an-absent-site-inherits-ended-names` and `disk-images-hide-a-restore` end in `BUG`, so they still reach
their triggers. `restore-of-all-nodes-revives-an-ended-pin` and the three new ones hold there, since they guard what it already did. `lone-nodes-lost-files-wait-for-no-store` can't run on it, for its `accept_one_copy`. Two things had got looser:

- The controls of `old-backup-revives-an-ended-pin` and `restore-of-all-nodes-revives-an-ended-pin` only restart the nodes, and would have passed if that needed `--afresh`. They now fail then.
- `TestARestoreThatWipedStoresHideReleasesNothing` and `TestAStoreThatWasRestoredTooIsNoWitness` now get their grace from the amnesia, so nothing tested the grace without one. `TestASignOfARestoreKeepsTheHoldsThoughHalfOfTheStoresVouch` does.

**Found and fixed.**

| Script | Cause | Fix |
|---|---|---|
| `stale-store-vouches-for-a-restore` | One intact store vouched, though it had been down since the backup and the other two showed as restored. One name gave two trees | An amnesia begins if most voters aren't intact and one is restored. Counting any restored store was rejected: moving one store of two in a shutdown would need claims |
| `mistyped-subtree-ends-an-unclaimed-pin` | `pin --afresh` ended the unclaimed pin before the agent looked for the subtree | The agent tries the subtree on a pin without a name first |

`overdue-pin-outlasts-the-stores-room` is new, for a rule that had no test.

**Faults on real processes.** With a mounted job and an idle shared pin, none of these needed a claim or a word: a blackout, alone or with a cut link, a lost node, two lost stores of three or a lost `source.dir`;
wiped catalog nodes, alone or with a store or the source; all stores wiped; a new site; the upgrade. Nor did a blackout after which one store of two was retired as dead.

**Nothing more could be deleted.** The source's highest number and the grace for a restored store still keep holds where half of the stores vouch. An agent's names are the only sign of disk images
that lost a name but no head, with the link cut. The rules in `handback.go` decide between a running job's pin and the backup's.

## A race in the test of Slurm jobs

`TestOnlyJobsThatHadNoViewStartAfterAWipe` failed now and then, waiting for a refusal. In the log of one such run, the old pin was back after the wipe and its job ran on it, which is a right answer.
By the code, a renewal of the sweep's that is under way at the wipe is sent again, with its pins. The test now stops the sweep for the wipe, and asserts what it did before.

## A claim says which pin

[Seed 180010](promise-record.md) showed one name with snapshot 31 and then 4: the backup had an earlier pin of it, and `pin --claim NAME` took whatever had the name. All three kinds of claim had that gap.

| Who claims | The gap | Now |
|---|---|---|
| The owner | Gave only the name (`claim-revives-an-earlier-pin`) | Gives the snapshot and subtree, or the pin's id. That is compared even if the pin is claimed already |
| A Slurm job | Got any pin with its id's name, which an earlier job with that id may have left | Must be tied to that pin's id |
| An agent | Renews by id, but may have missed the pin's end (`stale-agent-claims-an-earlier-pin`). Workers that had the later pin reported it, and the site ignored that since the name was taken | That report leaves the earlier pin unclaimed until its owner chooses it. The agent's own views go on |

| Rejected | Why |
|---|---|
| Only the pin's id | Few people keep it, so they would copy it from the restored list, which proves nothing. The snapshot is in `pin`'s output and every job's environment |
| The snapshot in the refusal's command | Likewise |
| Ending the earlier pin at a worker's report | After a restore that nobody saw, the earlier may be the rightful one. Doubt releases no hold |
| No name opens on an agent's word | It would close what remains, but every running job's next step would be refused after a restore, which works in c593eaaa |

**What remained**, until the next section. An agent missed the end, and no worker that had the later pin has called. The site then gets the same bytes and messages as if the later pin had never been, so a job that asks by name alone,
on a worker that never had it, gets the earlier tree. One that must rule that out runs `pin NAME --claim SNAPSHOT` before each step.

`e2e/record` and `lab check` now claim by id. The record's judge is unchanged.

## No name opens on an agent's word

That case and [a pin that had just ended](bugs/agent-hands-back-a-just-ended-pin.md) have one cause. An agent that missed an end sends the same bytes as one whose pin is live, so no rule can open the name for one and not for the other.
The option that was rejected above is therefore the only whole fix. An agent's word now keeps a pin only for those who provably had it:

| Who | Why that is safe |
|---|---|
| Open views | They ask by id |
| A Slurm job that is tied to it | The tie has the id. The name stays closed to others |
| A Slurm job whose own pin it is, if that was made after the job's submission | No other job can have made it. Its tie is lost if it is newer than the backup |
| A shell | Its name is random, and used once |

**The cost.** After a restore that nothing vouches for, a running job's next `--pin NAME` is refused until its owner claims the pin. No fault, and no restore that the stores vouch for, changes.

`--afresh` used to join such a pin. Joining would revive an ended one, and ending it would let a script that always passes the flag kill a running job. So it is refused, and names `--claim` and `unpin`.
Letting the agent's own worker join by name was rejected: the later pin's job may be placed there.

Three tests of `control` asserted that an agent's word opens a name. They now assert the refusal, and the same pin after a claim: `TestAfterARestoreOfEverythingAPinMustBeClaimed`, `TestAfterARestoreANameWaitsForTheAgents` and
`TestWithEveryDiskLostALivePinsNameGivesNoSecondTree`. So does the control of `stale-agent-claims-an-earlier-pin`, whose trigger now keeps the later pin's worker off.
