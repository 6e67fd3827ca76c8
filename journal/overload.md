# An overloaded site slows down, and keeps working

**Problem.** With 30 similar environments no worker of 1,500 was ready after 130 s. On one machine, 16 stores on one core stopped, and stayed stopped when given
a second. A late heartbeat marked a busy store down. Each of its calls was split over the other stores and repeated, without a budget and without ending the first:
7,675 calls became 229,258. Each waiting call had its own heartbeat, and each request spread its sender's verdicts.

**The rig.** `lab burst --variant similar --files 500000 --workers 100 --stores 16 --catalogs 1 --look-ahead --cache 64MiB`, with the stores on one core and the rest on three,
for 30 to 40 s. Other work kept the machine at a load of 50 to 200, which about halved what a core did. **All figures are single runs**, so trust the counts.

## The design

| Part | Where | It replaces |
|---|---|---|
| One heartbeat for a connection, pushed by the server while any call waits. Each beat names the time of the next, the wait for a core, and hung disks | `wire/heart.go`, `site/detector.go` | A heartbeat for each call, the pings of silent nodes, and the catalog nodes' growing slack |
| Silence is load while over a third of the stores are quiet, unless they are one rack or machine | `layout.crowded` | |
| A stand-in gives a silent owner 250 ms for that request, and takes no verdict | `Store.forward` | The list of dead stores in each request, and `Suspect` |
| A fail-over ends its call. Prefetch never hedges, and moves only from a store that is lost | `call.onTick` | Calls that stayed, and split again |
| One budget, a tenth of first calls, for hedges, moves, new rounds, feeds and catalog calls | `site/budget.go` | A budget for some hedges |
| Turns before a call allocates, and few of them for streams and prefetch under strain. Forwarded calls take room to wait | `store/admit` | |
| Credits: prefetch waits at its caller, in whole calls | `site/credit.go`, `admit.Bank` | |
| Under strain, prefetch gathers before each step that calls other stores | `admit.Batch` | |

*Strain* is a goroutine's time through Go's own run queue (`base/strain`), from 20 ms. Unlike a late timer, it stays low when only the machine is busy.
A plan needs nothing more: `Site.Read` and `Site.Hydrate` take any amount of prefetch, and send it as credits allow, by job and class.

A move after a refusal is free, since a store with a bad disk sends its whole share on for hours. So is leaving a store that is lost.

## Each step

| | Blocks landed a second | Repeats over first calls | Files that a worker read |
|---|---|---|---|
| e58bbfc4 | Next to none | 39 times, in an earlier run | 31 in 40 s |
| Only that look-ahead never moves on silence | | | 131 in 40 s; 940 on a quiet machine |
| The new route alone | 1,400 | 40% | 131 in 30 s |
| With one turn a core for all prefetch, and windows of flights that shrink under strain | 600 | 82% | 68 in 40 s |
| Credits in place of those windows, and beats that name the delay | 700 | 25% | 44 in 40 s |
| With batches under strain | 900 | 32% | 60 in 35 s |
| Batches, without turns or credits; none of the three | 1,550; 1,450, on 33% more calls | 18%; 27% | 76; 104 in 25 s |
| All, but other stores' looks pass the gate, and four turns a core | 1,200 | 19% | 226 in 35 s |
| And no hedges while the site lags, with beats at four times the delay | 1,150 | 1.3% | 297 in 40 s |

## Wrong guesses

- **That holding prefetch back would always help.** In this rig waited reads, feeds and handshakes fill the core by themselves, and prefetch is what ends that. A call costs about 450 µs here, whatever
  it carries. Shrinking the windows let blocks through one at a time: two to a `Put`, where there had been four. Credits keep calls whole.
- **That all prefetch is alike.** Another store's look for a copy has work behind it. With those at the gate, the site landed half as much.
- **That a late call is a sign.** When all stores are slow, 100 workers' first sixteen hedges each were a fifth of all calls.
- **That relief was free.** A stream asks the second holder first when the owner is slow, and half of a cold stream's calls were then in vain. Those now draw on the budget.

## The other roles

| Role | Found | Now |
|---|---|---|
| Catalog nodes | Starved, they got 60% more calls: attempts timed out by the lag of all nodes, of which most are stores, and a throttled node answers a ping promptly | Their own lag counts, as do repeated silences, and leaving one needs budget: 20% more, in the workers' first bursts |
| Feeds | With all stores 3 s late, each pack was gathered 3.8 times. Each waiting call beat ten times a second | Leaving a store needs budget: once, when that is spent. The beats slow with the lag, but are still one for each call |
| The source | A store keeps one stream of fetches, and repeats none for lateness. A silent source starts searches, at 16 calls a second | Unchanged |
| Pools | A home that is late rests for up to a minute, and the reader asks the stores once | Unchanged |

`site.TestStarvedNodesGetFewMoreCallsAndNoMoreConnections` starves scripted stores and catalog nodes on a simulated clock. `burst.TestAStarvedRoleBringsNoStorm` stops and starts each role's real
processes. It is only a guard: a burst small enough for CI made as many calls on the old route.

These went with their mechanisms: `TestASuspectIsDownSoonerButOnlyIfItIsSilent` and `TestAStoreThatRanksTheOldWayIsNotFetchedFor`. `TestWaitingCallHasAHeartbeat`,
`TestAStandInIsToldWhichStoreIsDown`, `TestHedgesAreBounded` and `TestABusyCatalogNodeIsAskedAndPingedLessAndLess` have successors.

## Results

These ran while the host also took 25 to 50% of the machine's time, so that e58bbfc4's plain burst took four times as long as an hour before. They need repeating on a quiet one.

| | e58bbfc4 | Now |
|---|---|---|
| Plain burst, 10 clients, 1M files, four cores: job p99, in turn | 19.6, 22.4, 15.5 s | 18.7, 13.1, 19.4 s |
| One store paused, 5 mounts: the longest read | 2.1 s | 1.5 s |
| A rack of five killed, 10 mounts: job p99 | 11.8 s | 10.6 s |
| Similar with 25 workers and 8 stores: blocks landed for a CPU-second, on four shared cores; on one | Not run | 244; 340 |
| There, on one core: repeats over first calls; waited reads that took over 1 s | Not run | 11%; 26% |
| The rig: files that a worker read in 40 s | Not run at that load | 6, 16 and 10, with the source and the clients starved too |

## Left

- The rig counts as collapsed below 300 files, and the best run had 297. No run has passed. Given the other three cores too, the stores' wait for a core fell from 340 ms to 26 within 10 s, and they landed about twice as much.
  But that starved the clients, whose reads then took over 10 s, so a whole recovery is unmeasured.
- Waited reads took 1.3 s on average in the rig, against a target of 250 ms for the slowest 1%. A cold one needs four calls between stores, and each waits in Go's run queue, which has no priorities.
- Credits have shown no gain in speed by themselves. They bound the calls that wait at a store.
- While the site lags, a frozen store takes longer to notice: 20 s at most, and four times that if a third of the stores are quiet.

## On a quiet machine

The rig of 100 clients, with 16 stores on one core, ran three times each in turn on 32 quiet cores. In 40 s a worker read **400, 462 and 554** of its 2,000 files, against e58bbfc4's 29, 21 and 166. Under 300 counts as a collapse.
So the runs that read 6 to 16 had starved clients. The three-line stop-gap had read 940 on another machine, which hasn't been compared or explained.

## Only look-ahead lingers

`lab check` failed its synthetic run on a machine whose host withheld 30% of the cycles. For two minutes, `keep --wait` found its rule still fetching, with all bytes done. A rule counts as kept only while no batch is out,
and a new snapshot came every few seconds. Under strain its blocks could linger for a second at each of two steps, on each of two stores, and then went on as look-ahead. Background work now doesn't linger.
That cause is by reading. A rule whose batches outlast the interval between snapshots still never shows as kept.

In the same run a retirement took over two minutes, while writes to the machine's disk stalled for up to 8 s. Run side by side with it under that load, e58bbfc4 failed a retirement in the same way. That wasn't traced further.
