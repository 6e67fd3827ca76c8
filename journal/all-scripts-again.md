# All scripts again, after the redesigns

**Problem.** CI runs a sixth of `e2e/bugs`. Most other scripts hadn't run since protocol v4, the loader, plans and labels by range. Many tests had changed with those, and nobody else had read the changes.

**The folders** were named after how a bug was found. `history` is now `recovery`, `users` is `mounts`, and `machines` is `source-machines`. The scripts of `core`, `record`, `remaining`, `wrong`, `tools`, `upstream` and `stalls`
went to the parts that they test, and their helpers to `helpers`. No script changed its name.

## The runs

All 1,222 scripts ran on b2be9bfb, 19 at once on ten cores that lost about 30% of their cycles. That took 42 minutes. These 12 didn't end as expected, and none has shown a regression.

| Script | Cause | Then |
|---|---|---|
| `upgraded-place-ends-a-pause` | It upgraded only the source, and v4 refuses the old nodes | It upgrades all. It still shows its bug on 310b223e |
| `running-jobs-chmod-undoes-a-newer-result` | Two jobs shared a `DIR` | The second must wait, and `DIR` must get both changes. It fails on e58bbfc4 |
| `sites-snapshot-spoils-a-child` | It took a slow job's advice for the file's contents | It compares the output, and requires success too |
| `cephfs-view-is-its-snapshot` | The machine had no Ceph | It held with Ceph 16 |
| `eight-cold-fronts-hold-hydrated-reads`, `shared-file-waits-in-anothers-queue`, `feed-waits-for-holes` | Starved: 15.9, 10.7 and 6.6 s, for limits of 15, 10 and 5 | With few others running, at f3e5eab8: 1.0, 1.3 and 1.1 s |
| `many-views-crash-the-agent`, `damaged-zfs-directory-fails-diffs` | Starved: their set-ups timed out | Both held, likewise |
| `failed-disk-stops-the-others-recheck` | Probably starved: it took 79 s | It held in 31 s, and on e58bbfc4 in 35 |
| `bad-sector-frees-a-down-stores-first-copy` | Its set-up found no store with the only copy. Why is unknown | It held on both programs |
| `all-releases-upgrade-whole` | Its twelve sites run in turn, and took four minutes each | It was stopped after five had held. Under load, run one for each `OLD` |

`restarted-agent-overwrites-a-newer-result` held, but showed nothing: it ended at the refusal of its second job, before its trigger. It now releases the layer, and goes on.

Then 1,162 ran on 2bba4e05, 20 at once: all but `zfs`, `crowd` and four that are long or need Ceph. Three didn't end as expected.

| Script | Cause | Then |
|---|---|---|
| `late-release-ends-a-rotated-hold` | In 2 more runs of 134, the taker froze before the site had heard of the reader, which had joined two seconds earlier. So the site couldn't find the new taker | Its set-up waits until the site knows both |
| `estimate-counts-zfs-compression` | Its `warm` got nothing for 90 s, probably since the emulator was starved. Not traced | It held in 67 s, against 312 |
| `moved-evacuated-blocks-evict-others` | `estimate` missed 6.5 MB after the upgrade. [Not traced](suspicions.md#since-protocol-v4) | It held in twelve more runs, at 0f1f8f3a |

Four known issues had no script, and got one each. Those that still have none are matters of time under load, a race in OpenZFS, and a narrow case of a restore.

## The changed tests

Each edit to a line of a script or a Go test between e58bbfc4 and b2be9bfb was read by someone who made none of them. Deleted files were checked by their names. Only the first row below was tried with a planted bug. Each of the 85 deleted scripts is named in the journal.

| Test | Verdict |
|---|---|
| `TestLookAheadStaysWithinItsBudget` | **It could no longer fail.** Its smaller tree crossed whole in 1,250 MiB, under a limit of 2,648, and it passed without any budget. The old tree is now a data set, which no region takes. Its files no longer compress: 2,535 MiB cross, and 3,500 without the budget |
| `TestANodeThatKeepsGivingWayWaitsLongerEachTime` | **It was dropped, but its mechanism had only moved.** It is back as `pace.TestAWaitThatKeepsRunningOutGrowsUntilAllIsCalm` |
| The scripts of [protocol v4](protocol-v4.md#tests-that-changed-with-it) | They no longer require an old agent or `run` to work. They are as strict on wrong answers and on what is stored |
| `later-mapping-misses-the-jobs-own-write` | Looser: it accepts a failure that says why. Old bytes still fail it |
| `TestEvacuationStopsAtTheBudget` | Looser by one hold, which fits the budget. A pin no longer follows the head |
| `TestAnEvacuatedPinOutlivesARestore`, `TestAPinThatHasLostFilesStaysAProblem`, `unpin-drops-anothers-files` | As strict. A budget now brings about the state that they check |
| `TestWhatTheMovesWouldLoseIsLabelledOnceForEachUserAndSubtree` | A pin may keep more than it needs, but the labels must be exact |
| `TestParentsComeEarlierAndShareTheChildren` | It allows deeper trees for two sizes, with the fewer seats, and a flatter one for two |
| `TestTheManyReadersOfALargeFileTakeItAsAFeed` | It requires a feed for all ten. That few readers get none moved to `TestAFileIsPopularOnlyWhileManyStreamTheSamePartAtOnce` |
| The loader's tests, which were the runner's | It need be only a quarter of the list ahead, and the job may make a quarter of the requests. Those of rights are stricter |
| The others | As strict or stricter, or they went with their mechanism |

These tests went with a mechanism, and no entry had named them:

| Mechanism | Tests |
|---|---|
| Runners | `TestARegionLeavesOutAFewStrayFiles`, `TestACrowdLooksUpNamesWhileItsFrontIsCold`, `TestARunnersAbortedRequestFailsNoJob`, `TestAViewCountsOnceHoweverOftenItIsMounted`, `TestAFewRunnersGoOnAsSoonAsCoresAreSpare`, `TestARunnerTakesOnlySpareCores`, `TestErrandsArriveAsSent` |
| The stride codec | `TestUnpacksWhatWasPacked`, `TestAProgramShrinks`, `TestDamageStaysInsideTheBuffers` |
| A store's resealing | `TestAWaitedBlockIsResealedAheadOfAPrefetch`, `TestTheSourceIsToldWhenResealingFallsBehindAndCatchesUp` |
| Jobs that share a `DIR` | `TestFrozenRenames`, `TestCopiesInAnyOrderGiveTheLaterJobsFiles` |
| Huge pages | `TestBulkMemoryMayBeHuge` |
