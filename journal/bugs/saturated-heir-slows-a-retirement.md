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

**Still open in some runs.** On a quiet machine, beside `small-reads-starve-the-diff`, it took 61 and 101 s in two runs of six, and over 120 s in the rest, at 84d9a039 and at 33acbfdf alike. The cause wasn't traced.
