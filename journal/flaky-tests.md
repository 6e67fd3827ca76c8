# Tests that failed by chance

The suite failed twice in one run with nothing wrong in the change under test. To find the rest, it ran under the race
detector on a 32-core machine whose load average was 300 to 600, and each test was read for what it assumes of time.

## What the failures were

| Symptom | Cause | Evidence | Fix |
|---|---|---|---|
| Calls in turn opened a second direct connection | `poll` returns `EINTR` even with no timeout, and Go preempts by signal. That counted as a hang-up | Under a stream of signals, 4 of 10 runs failed before and none after | In the product: ask again |
| A second catalog node loaded a third of a walk | One listing took over 2 s and went to the next node, as it should | A log of each attempt showed the timeouts in the runs that failed | The view's test waits for its node. The site's test covers the choice of node |
| A scripted store was asked twice | A first reply that is 600 ms late earns a hedge | By reading; 2 of 12 runs failed on two crowded cores | The routing tests have a simulated clock and network |
| An ended pin's blocks were reported lost | The question about the pin borrowed a timeout that tests set to 200 ms | By reading, after one failure | In the product: its own timeout |
| A burst's first job got the newer snapshot | Its pin races with the diff, by design | One failure | The tests check the diff's number |
| Slurm's job containers failed | Slurm can't unmount `/dev/shm` while anything is mounted below it | Its log | The test mounts its own |
| The checker's test ran for 31 minutes, and then past 40 | The judge ran under the race detector | The stacks at the timeout | The built program judges: 11 minutes under a like load |
| One of 1,100 advised reads never came | Not proved. The kernel may drop advice, and memory was short | About 4 in 100 runs then, and none in 255 later | The test allows 8 |

## A simulated clock under the race detector

Longer scripted delays would only have made the routing tests fail less often. With `testing/synctest`, and connections
in memory, only the script makes a reply late. That needed one seam: the site's dialer, which also returns the count of
bytes that the failure detector listens to.

The first version crashed in two of three processes, inside the race detector. In Go 1.26 a bubble's timers share one of the
detector's contexts, and a timer that is already due runs on its caller's thread, so two can use that context at once.
Closing a TLS connection sets such a timer. `testenv.Synctest` runs a bubble on one core when the detector is on, and 20 runs
of the package then passed.

## Wrong guesses

- The walk's test seemed likely to fail because repeated pages made the walk popular too soon. No logged reply said so.
- Copies of one FUSE test, run side by side to provoke a failure, failed in a new way. They had the same view id, and destroyed each other's mounts.

## Tests that met a slow commit

With every transaction held up for 4 s in each 11, one test of `node`, `admin` and `quorum` failed: it took the first reason for a failed evacuation, which was the missing majority. It now waits
for its own reason. Five checks that read one report, which may meet such a moment, wait for a report that passes or ask for the pins themselves. Three limits of 10 to 40 s are now two minutes.
`TestACallUnderAnEndedPinFailsBeforeTheNextRenewal` keeps its 12 s, since it must end before a renewal.

## What still depends on the machine

Tests of real daemons assume that etcd commits within about 3 s: a command then reports that it waits, and an unpin goes on
in the background. Two tests hold the product to its promised stall of 5 s. The checker fails if a crowd takes over two minutes,
which it did on a fraction of one core.

## Killed threads, and stops

- `TestThreadsThatWaitForALookupsLocksCanBeKilled` once failed in all five cases at a load of 220. Each mount's search for killed threads read every thread of the machine: 2.5 s for 5,500 under `-race`, several times a case.
  It now skips processes that can't be dying. Starved on one core at a load of 300, the slowest case took 27 s before and 9 s after, where each wait may take 20 s. The failure itself didn't come again in 360 runs, so this cause is inferred.
- `TestAStopReachesTheGroupThatTheCommandLeads` failed once in five runs at a load of 300. By the code, a quick second stop had the kernel drop the witness's pending `SIGCONT`, so it took two stops for one. A `SIGTSTP` now starts its count again.
- So did `TestSuspendInAShellReturnsToTheOneOutside`. After `fg`, `run` continued the shell, and then passed on its own `SIGCONT`, which could come after the next `suspend`. It now leaves that one out.

## The stores' tests on crowded cores

Four copies of the tests of reuse and repair ran under `-race` on four cores, in a build that logged each timeout and each wrong verdict of the failure detector.

- `TestADeadVersionStaysUntilItsBlocksAreReused` or `TestOnlyChangedBlocksCrossAgain` failed in 3 of 8 runs that had both. Those three, and no other, had met the 2 s after which a store gives up on another version's block and fetches.
  That limit is meant, so the tests were wrong to count bytes under it. They now give reuse an hour and keep their exact counts, and passed 8 of 8 such runs. `TestAReaderGoesOnWithoutAnOldBlockThatIsLate` checks the limit, and fails without it.
  The guess had been the shorter wait for a suspected store. It caused no wrong verdict in those runs.
  A second reader found their sizes and counts unchanged, and the product's 2 s too. They are as strict about bytes, but no longer fail if reuse merely takes over 2 s.
- `TestRetiringHandsOverAndLeaves` had met [a bug](bugs/retiring-store-reports-an-old-repair.md).
- `TestThirdCopiesLoseTheirLabels` and `TestFullHeirsDropSecondCopiesAndNoOnlyOne` each ran out of a 45 s wait once, with seven processes on the four cores and without `scripts/test`'s `GORACE`. Tests then took over ten times as long as alone.
  Slowness is inferred, not shown. Their limits are unchanged.
  With that `GORACE`, and four processes on two cores, each later passed over 70 runs and failed none. They took up to 43 s there, and 5 s alone; each needs about 7 CPU-seconds under `-race`.

**`TestKeepRefusesPastItsShare` is as strict as it was.** Its rig was changed to label a call's blocks all at once, since a slow fetch was labelled in parts, and one part could meet the user's share first.
A developer who didn't write that change checked it. Sizes and assertions are the same, and both rigs failed 3 of 3 runs with each of five planted faults: no check of the store's share, no check of either share,
the user's error for the store's, a refused label that is kept, and eviction of kept blocks. The old rig reached labelling in parts, and a repair pass, only by chance, and asserted nothing of either.

## A small btrfs, and a process's last thread

- `e2e.TestPinsDoNotFillTheSourceByDefault` got `ENOSPC` in 6 of 36 runs, twelve at a time. The guess was that the file of pins' names took a chunk, as [the catalog's copy had](bugs/catalogs-copy-takes-the-last-chunks.md).
  It didn't: that file stayed inline, and no chunk for small extents existed. Five of the six ended with only the 8 MiB of metadata that mkfs gives so small a disk, of which the kernel reserves 5.5.
  btrfs removes a second chunk of metadata whenever it is empty, and the test's own writes then take its place. So the set-up was wrong. It now balances the metadata into one chunk of 80 MiB first, and passed 36 of 36 runs beside those.
  Sizes, writes, limits and assertions are unchanged, and data has 655 MiB where it had up to 755.
- `daemon.TestEveryMetricInARuleComesFromItsOwnRole` once got a status page from just before the first snapshot. A page's report is reused for 2 s on purpose, so the test now lets those pass, and checks once as before. A second reader found a first version, which retried, too loose.
- `mounts/dead-mount-turns-into-an-empty-tree.sh` failed its set-up once: it took the agent for ended when only its first thread had. Seven copies of that check are now one, in `lib.sh`, which waits for the last thread.
- At a load of 300, `directory.TestADeepTreeIsWalkedInTime` ran out of its three minutes, for a walk of 58 CPU-seconds under `-race`. In that run ZFS's `TestAnEvacuatedPinOutlivesBothCatalogs` failed too,
  in an emulator whose handshakes timed out before any fault. Starvation is inferred for both, and they are unchanged.
- ZFS's `TestASiteSurvivesAPowerCut` waited in vain for the holds to fall to two, after a boot that kept the site down for 68 s. After a minute the site pins its head and the next as `restart-…`, as the manual says.
  So the test depended on the speed of a boot. It now ends those pins first, and keeps its count and its limit.

A tester who didn't write the first two changes read them.

- `gone` is as strict or stricter wherever a script waits for an end. The scripts that had the first thread's check use its negation only to check their set-up. Two scripts define a `gone` of another meaning, as before.
- The test of space is as strict about evacuation: its assertions are the same, and it writes 910 MiB into less room. It may no longer guard `Cramped` in the btrfs driver, whose only test it was.
  With that check switched off it passed one run alone. The old set-up failed without it in 14 of 20 runs, ten at a time, which wasn't repeated. `Cramped` needs a test of its own.

Another tester, who didn't write the change to `TestASiteSurvivesAPowerCut`, read it without running it. It is as strict about the power cut: the fault, the reads, `verify`, the count of two snapshots
and the five minutes are the same. It ends only `restart-…` pins, and only after `verify`, so a leaked hold or snapshot still fails it, as does any other pin that keeps a third snapshot.
It is looser in one side effect: it ends those pins however fast the boot was, so it no longer fails if a short stop makes them, or if there are too many.
`control.TestAnOldStateKeepsItsHeadAndTheNextForALifetime` checks both, though not across a real reboot.

## A control that raced a snapshot

With `CONTROL=1`, `sites/late-site-never-lends-an-evacuated-tree.sh` failed its set-up in 9 of 24 runs. With both sites up, the recovered source may take snapshot 3 at once, and release 2 before the script has seen it.
All was well in those runs. The control now takes either number, and held in 8 of 8 runs. The run with the trigger is unchanged.

A tester who didn't write that change read it, and found it as strict. With the trigger, it still waits for hold 2 and head 3. The control waits for the newest held snapshot, which is at least 3.
The limits, the workload and the last read are the same in both.

## The first status page

A tester who didn't write it read the last change to `TestEveryMetricInARuleComesFromItsOwnRole`. It threw away the first page of the store and the worker, so a build whose first report is empty passed.
The test now checks those pages too, as that tester proposed, and such a build fails it.

## The recorder's stalls and excuses

A tester who didn't write them read the new `no-stall`, `checkLosses` and `hasShown`, without running the recorder.

| Change | Reading |
|---|---|
| `no-stall` | Stricter than before: 20 s in all, where it allowed 45 s after the last fault. At first one sick store of two excused every read and view, and a broken hold excused views made after it. Both were narrowed. It is still looser than READ5, since a sick source excuses hydrated reads, and a sick majority excuses listings that the last voter could answer |
| `hasShown` | It adds a check, and a longer excuse. At first one slow voter kept all the restored ones sick, and the run didn't wait for its verdict. It is now one awaited step for each voter. `status` decides when that ends, so a slow recovery passes for up to four minutes |
| `checkLosses`, `readHurt` | The old check was wrong to fail a true report of lost files. The new one is as strict about false reports, since the pins' reads must bear them out. It is looser than PIN1: any later break or takeover excuses a pin, even for a file that was evacuated before. Only runs that ask for those faults are affected |

The recorder's README states the gaps in `no-stall` and `checkLosses`. The same tester read the changes to existing tests of `internal/meta`, `internal/node` and `internal/source` that came with the fixes for reused numbers and moved holds. They only add cases and assertions.
The test of `FarsnapHoldsOverBudget` keeps its times and expectations, and feeds the new gauge.

## A witness under `nohup`

`TestAWitnessAnswersAmidSignals` failed whenever the tests ran under `nohup`, since a shell can't trap a signal that was ignored at its start. Its last probe is now `SIGUSR1`, where it was `SIGHUP`.

## A set-up that waited without a store

`set_up_again`, in the operator's scripts, ran `wait` before it started the store. That relied on [a bug](bugs/wait-returns-before-the-stores-know.md), and hung in 7 of 8 runs after its fix.
It now waits as long for `status` to show a head, so the store still starts after the first snapshot has arrived.

A tester who didn't write them found that change and these two as strict as before. With the new `set_up_again`, `earlier-set-up-ends-a-live-pin` and `earlier-store-hangs-a-pin-name` still show their bugs on d25255d.

- `node.TestStoresHandBackALostPin` waits for the site's acknowledgement of each snapshot, which is what its `--wait` used to wait for. Its faults and assertions are unchanged.
- `store.TestReadsGoRoundADiskThatStalls` only gained two assertions.

**`TestThirdCopiesLoseTheirLabels` ran out of time, and wasn't stuck.** About 600 runs passed, 320 of them with random pauses of up to 0.4 s between the steps of a repair.
With `-race`, `GOMAXPROCS=32` and 14 processes on three cores, most runs failed, and a log showed single passes over 315 blocks that took over 40 s.
A pass made about three Pebble iterators for each block and store. Once the index is first saved, after 5 s, each opens a table, and under `-race` Pebble records a stack for that. So a slow run got slower.
Labels and locations are now looked up with one iterator for a batch, and copied frames are read once less. Then 14 of 14 passed, in 47 to 54 s for all of the test's steps.
The first guess was the test's own polling. It now rests between looks, but that alone cured nothing. No limit was changed.

## An oops in OpenZFS 2.1

`TestTheShelterOutlastsTheSourcesDirectory` once hung its machine. Mounting an encrypted dataset that had just been received raw gave a null pointer in `zio_crypt_copy_dnode_bonus`.
That is inside OpenZFS, and didn't recur in 19 runs. An oops now ends the machine, where it took an hour to time out.

It came again, with the same stack. It matches [a race that OpenZFS mended in April 2024](https://github.com/openzfs/zfs/pull/16104): a block of dnodes is decrypted while it is being written.
Presumably the writer is the count of users' space, which the first writable mount after a raw receive starts. On 2.1 the test now leaves out the encrypted shelter's round trip through `zfs send`.
The plain one's stays there, and 2.3 has both. Mounting read-only first might avoid the race in the product; that wasn't tried, since the crash is too rare to show a cure.

A tester who didn't write that change read it without running it. It is looser only on 2.1, and only for the encrypted shelter. There it no longer checks that `zfs send -Rw` can send the shelter,
or that the driver takes a received one for its own, mounts it with a loaded key, finds its file and destroys it. "It was restored" there only opens the same dataset again.
No assertion changed, and CI runs the whole test on 2.3. The crash is avoided and not mended: a site on 2.1 can meet it, as the known issues say.

## A lock that outlived its daemon

A child shares its parent's `flock` between `fork` and `exec`, so a killed daemon's lock can linger. `dirlock.Take` waits 2 s before it refuses. This was found by reading, after `TestEachStartIsJudgedAnew` failed once.

## `strace` hung as it detached

`TestEveryPromiseHoldsThroughFaults` once waited 20 minutes for `slow-source` to end. `strace` 6.1 had detached from half of the source's threads, and waited for one that was inside `clone`.
Go starts a command with `vfork`, so that thread presumably waited for a child that `strace` had stopped. Killing `strace` freed them, and the run went on. `trace` now kills one that hasn't ended 5 s after it was told to.
No fault, limit or seed changed. The hang wasn't made to repeat.

## A change that was never committed, and a port that stayed open

- `TestOneChangeTakesAllRulesThatAUserMayHave` showed a fault of the product. A transaction's 1.8 s for finding a majority included its own computing. On a starved core a change of 2 MB
  used them up before it was proposed, and each of the caller's tries did the same. Now only waits count. With four copies of the test on one core under `-race`, none ended in 100 s before, and all did in 7 s after.
- `TestUnknownFormatIsRefusedUntouched` once found its own port in use. Its address is its own, so the listener can only have been its last one, which a child of another test has
  between its fork and its exec. That cause is inferred. The rig now waits until the address refuses connections.
- `TestSuspendInAShellReturnsToTheOneOutside` once hung after its last check, with its bash at the prompt in spite of `SIGHUP`. Its clean-up now kills a bash that stays.

## Pauses, and three failures under load

`TestASecondSiteUnderOneNameDoesNotWaitForTheFirstsStores` had met [a fault of the product](bugs/second-site-inherits-ended-names.md), which a pause of the test's process showed at will.
So the tests of `store`, `plans` and `keep` were run while their process was stopped for 2 s in every 7. None failed.

Each of these failed once, at a load of about 300. None failed again on starved cores, so each cause is inferred from where its time goes.

- `jobs/agent-restart-fails-a-start.sh` had starts fail that found no agent. A command gives a dead socket 5 s, and the agent listened only at the end of its start. In 20 restarts on one shared core, the program
  was running after 0.02 to 0.13 s, and listened after 0.11 to 0.41 s. Most of that went on a look at every process for a stranded keeper, and on resuming views, and both grow with the machine's use. Resuming now reads the table of mounts once, and not for each view.
  An agent that finds a dead socket now replaces it first, and removes it if the start fails. Otherwise commands would wait through every attempt of a crash loop. The script and the 5 s are unchanged.
- `TestLostFilesThatAreReadInTurnDoNotWaitForTheBudgetOfRepeats` ran out of time. It gave 30 reads 45 s in all, to show that none waited for a repeated search. They took 3.5 s alone, and 22 to 25 s with six copies on one core,
  where a log showed no such wait. So the test was wrong: it timed the cores. Repeated searches now rest for hours there, so that one wait fails it where it took three, and each read has the 45 s.
  A store that reports a doubt is woken, since only that may need a repeat. The short rest between searches has a test without a clock. With either prompt wake-up removed from the product, it fails.
- `TestMountAndPins` waited 20 s for a view and its pin to end after an unmount behind the agent's back. The pin ended only after a look at every descriptor on the machine. That took 0.3 to 0.5 s
  beside 1,400 processes, and the pin's end 6 ms. The order is right, since a pin should outlast its view's readers, and no time is promised. So the test's limit was wrong, and is now two minutes.
  A pin that leaks still fails it, as pins last a day there.

A tester who wrote neither change reviewed both.

- **The search's test is as strict on its subject, and stricter on a single wait.** With the wake-up after a first search removed, it failed. The old one also failed on any pause of about 0.75 s after each search.
  The new pair sees that only if the pause comes from `restsAfterSearch`. Elsewhere a delay of many seconds for each read would pass.
- **`awaitNothing` is looser in time alone**, for all 12 of its calls. Its condition is unchanged. No timer of between 20 s and two minutes ends a view or a pin in those tests, so nothing can cover for a missed end.
  The minute of `idleGrace` begins only at a shell's idle limit. An end that has become slow, up to two minutes, now passes.

## A record under `-race` that broke `no-stall`

One such run on saturated cores broke it 16 times, with stalls of up to 21 s. Its files are gone, so CI's record (seed 7) was run again with a `-race` build.

| Cores | Idle | Runnable threads | Result |
|---|---|---|---|
| 5, shared | Mostly 0 to 40% | 10 to 60 | Held. The longest stall was 8 s |
| 2, shared | 0% for 140 s | About 60 | Two views of 23 s broke `no-stall`, and nothing else broke |

That is starvation. On two cores the median view took 11.6 s before the first fault, 10.7 s over the whole saturated time, and 2.5 s once the cores had room. The two late ones began among some twenty other starts,
while pins were made and the median read took 31 ms. Two listings of 8 and 12 s came just after a voter's restart. They may be timeouts that the lag had stretched, which wasn't traced. Neither run logged a data race.

## A verdict that came after the stall

`TestReadsGoRoundADiskThatStalls` failed once under `-race`: the store had no problem, and then refused a read since its disk lagged. A disk lags once its writes have waited four times as long as its peers' for 3 s.
That usually comes before the 6 s at which it is stuck. But the peers' own wait was 0.9 s, so the proof was complete only with the stall's last tick, which is judged up to 250 ms after the write returns.
The verdict was right, and the test had taken one look without problems for the end. It now allows that one refusal if the store's report names it too, and then demands the same recovery and read.

A second reader found the old test wrong, and that the new one misses only a single unjustified verdict after a recovery. That reader also checked, without running them:

- **The record.** Reading the truth from a clone commits the source's btrfs, which could hide a missing sync there at a power cut. The new forgery of a view no longer proves that guests are checked.
  `record apart` no longer tests recovery under new load, which is where `no-stall` once broke: the old order was harsh, and not wrong.
- **Five [changed scripts](all-scripts-again.md)** are as strict or stricter. But the new set-up of `late-release-ends-a-rotated-hold` steps round a real window, which is now a known issue.
