# A retirement onto a saturated disk hardly moves

**Found by** a developer, from [a slow retirement in `lab check`](busy-heirs-hold-a-retirement.md). It isn't known whether that one had this cause. Script: `e2e/bugs/stores/saturated-heir-slows-a-retirement.sh`.
A `warm` saturated one store's slow disk, and another's `retire` didn't end in 120 s.

**Cause.** A build that timed each put showed two waits. The store's second copies, which come before its hand-over, were spare writes, and one put took up to 84 s.
Its other puts each waited 10 s behind the queued fetches.

**Fix.** A retiring store marks its puts, and they queue with the writes that jobs wait for. A put that is under way when the retirement begins is sent again (`giveSome`, in `internal/store/copy.go`).
The script's `retire` takes 50 s.

**What failed.** Queueing the second copies with the fetches. `retire` still didn't end.

**Cost.** During a retirement, jobs' cold reads of large files share an heir's disk with its puts, and prefetches and evacuations come after them.

**Test.** `store.TestARetirementPassesAnHeirsQueuedFetches`.

**Once the heir was full.** The script still took over 120 s in four runs of six. Timing each put showed that those were the runs in which the heir filled first (`FULL=1` makes that likelier). It then thinned for each put of 2 MiB,
which took up to 55 s. [That stops early](busy-heirs-hold-a-retirement.md) only while blocks arrive from the source, and behind a saturated disk they come in bursts, seconds apart.

Now an heir whose disk is 4 MiB behind its fetches doesn't thin, as long as the source answers. It is evicting as fast as it can write anyway, so the hand-over's frames only take the fetches' turns.
A put then takes 1 to 2 s, which is what that disk needs for 2 MiB. Test: `TestAnHeirWhoseDiskIsBehindItsFetchesTakesAHandOverAtOnce`.
