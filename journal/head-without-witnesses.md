# A head or a name is confirmed without witnesses

Found by reading (K1 to K4, K13, K27), and shown by a tester of restores with the scripts in `e2e/bugs/recovery`. This entry tells the
scheme in full. It replaces that of [witnesses.md](witnesses.md).

**How it showed.** With two of three stores down, snapshot 2 was published and shown. After a restore of the catalog nodes those two
stores vouched for the old state, and a job got snapshot 1. Ten other scripts lost a pin, an end or a change of sharing likewise.

**The cause.** The stores' copies were a courtesy. A head went out after 2 s whatever they did, and pins reached them afterwards. A copy had
only live pins, so it could add to an old state but never take away. Any store that answered counted, even one from the same backup, and a
wiped state forgot its doubt at its next restart.

**The fix** is one rule, in `control/custody.go`: a head, and whatever changes what a name means, is confirmed once most voting stores have it,
and after a restart nothing is granted until most have been heard.

| Part | How |
|---|---|
| Waiting | A change marks its key in the same transaction. The leader clears the mark when most stores have a record with it, and the caller waits for that. A join of a live name finds no mark |
| Knowing that a copy is news | The state notes each record's revision before any store gets it. A copy outside that lineage proves a restore |
| Taking away | The newest copy prevails while the state is in doubt: it drops the pins that it has seen end, and brings its ended names and its sharing. At other times a store only adds |
| Ended names | There can be 200,000, so a copy is 1,024 pages, of which only changed ones are sent. A store rewrites one small file, and a large one now and then |
| Who is a witness | Only an intact copy. `witness.json` has its own inode and time of birth, so a file from a backup shows. With too few intact, it takes every store's answer and the source's word |
| Two stores | When exactly half are down, the rest write that down and go on alone. Most of the old voters always include one that knows |
| A wipe | The doubt lasts until a store is heard. The copies name the voters, and the source remembers their number |

**Tests.** In `control`: `TestNothingIsConfirmedBeforeMostStoresHaveIt`, `TestWhatWasConfirmedOutlivesTheCatalogNodesDisks`,
`TestAStoreThatWasRestoredTooIsNoWitness`, `TestWipedNodesWaitForAsManyStoresAsTheSourceRemembers`, `TestOneOfTwoStoresGoesOnAlone` and
`TestAnyStoresThatRecallIncludeOneThatConfirmed`. In `witness`: `TestACopyFromABackupIsNotIntact`.

**Ways that were dropped.**

- Letting any dead store leave the voters. A site whose stores are stopped one by one would then wait for the last of them.
- Keeping the source as a tie-breaker. It knows the head, but not a name that was made while the link was cut.
- Going on publishing with most stores down. Stores that stopped just after a backup can't tell that from a blackout, so they would vouch for it.
- Ending, and not just dropping, a pin that a newer copy lacks. A pin's revision is that of its transaction's read, so one that was being made as the copy was read looks ended.

**What it costs.**

- With more than half of the stores down or unable to write, replication, new names, ties and `unpin` wait. Unnamed pins and joins go on.
- A named pin's first grant waits for two more commits and a store's syncs.
- If exactly half of the stores die at the same moment as all catalog nodes, new jobs wait for one of them or for `retire --dead`.
- Three tests stopped most stores and expected a new head or a job. `TestAPlainRestartStartsJobs` now has three stores, `TestAPinThatHasLostFilesStaysAProblem`
  doesn't wait for the head, and `TestADiffPassesAStalledReadOfTheFileThatItChanges` keeps its read stalled with the link while the stores record the head.
- Three more assumed that one store could vouch for a wipe, or that a wiped site could acknowledge without its id: `TestStoresHandBackALostPin`,
  `TestEvacuatedFilesWaitForStoresThatWipedCatalogNodesDoNotList` and `TestAWipedDestinationIsSeededAgain`.
- `TestTheHighWaterMarkOutlivesTheManager` asks for the mark's snapshot or a later one, which is the promise. The source now numbers above a mark by itself, so the exact number varies.
- `TestRetiringNeverCostsTheMajority` repeats its two allowed retirements. On a crowded machine a live node missed the survey, and `retire` rightly refused. The refusal that it tests is asked for once.

**What no scheme can do.** If images of the disks of all catalog nodes and most stores are put back, with the link cut and no newer agent or store
in reach, every byte that the site can read is as after a blackout at the time of the images. A blackout must start jobs without the source, so this
does too.

Script: `e2e/bugs/recovery/head-without-witnesses.sh`.
