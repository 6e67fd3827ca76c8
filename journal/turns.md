# Turns

*Turns are now drawn by view: see [overlap](overlap.md). [The loader takes them](#the-loader-takes-the-turn).*

## The problem

With equal shares every worker finishes the shared files at the same moment, and then 6.3 GB of first reads cross the link
together. The link needs 16 s for those, and idles until then. So p99 is the time at which the first *mass* of workers is
ready, plus 16 s, and that moment is what turns must bring forward.

## Options

| Option | Result |
|---|---|
| A gate: the catalog node admits so many jobs at a time | Not built. A machine has two or three jobs, so a gate that admits half of them leaves a fifth of the machines idle, unless it knows which views share a machine |
| Parents serve early jobs first | Not built. The limit is the receiver's cores and tunnel, which TCP shares equally |
| The thread that answers a job runs nicer, by a hash of the job (2bc4343) | **Kept.** The kernel does what the design asks: a priority that idles nothing, needs no call, and leaves forwarding alone |
| The same, by a hash of the view, so that single workers go first | Quarter storm: p99 37.9 against 38.2, but first job 24.8 against 20.9 and median 30.7 against 29.4. Dropped |
| Binding that thread to its reader's core, to save wake-ups between cores | 5% less CPU (busy 70.7 against 75.0 core-seconds a machine), but the front's pass took 9 s against 5. With `SCHED_BATCH` too, 12.6 s. Dropped |

The last two were a few lines on top of 973231d and a36d76e, and were never committed.

| 128 mounts, link not the limit, one run each | First job | Median | p99 |
|---|---|---|---|
| Equal shares | 25.1 s | 27.6 s | 29.8 s |
| Turns | 18.0 s | 24.5 s | 28.5 s |

A wrong turn: the first comparison showed no difference. The lab gave each agent its own session, and Linux then shares cores
equally among sessions whatever their threads' nice values. A machine normally has one agent, so the lab now keeps its agents in
one session, for the control too.

## What limits it

A job's five mounts share four cores, and each needs 7 CPU-seconds. So even with strict priority a job is ready 9 s after its
files begin to flow, and readers and tunnels, which take a third of the CPU, aren't ours to make nicer. The first jobs are
ready 11 to 13 s after the shared set is hydrated, where the design hoped for 3 s.

Turns order the cores, but not the network. In one tree a late job's worker fetched the whole feed at once for an early
child, and all machines' networks were full while the first jobs loaded. So each wave of five turns has its own tree (`feeds.md`).

## The loader takes the turn

With loaders, the storm's first worker had the shared files at second 17 and half had them at 24, so the link idled until 18. The nicer thread, which answers requests, now did about an eighth
of a view's work. And once a leg took over 0.1 s the gate opened, and the job did the same lookups itself.

The rig was six followers on three cores, with the site on two others and turns set by hand. The machine was shared, with a load of 150 to 350, so compare within a row.
Everything ran at nice 5, which leaves 14 levels where an agent has 19. Each row is one run.

| Half of the list, three levels apart | Seconds, from the first turn to the last | The first, as a share of the last |
|---|---|---|
| No turns | 9.9, 12.8, 13.9, 12.8, 13.9, 13.1 | 71% |
| A nicer worker, as it was | 8.1, 10.6, 13.3, 17.7, 18.3, 18.3 | 44%, for a quarter more CPU |
| That, with a gate of 2 s | 8.4, 8.6, 10.4, 7.6, 11.6, 12.4 | 61% |
| **A nicer loader, with that gate** | 6.1, 7.6, 10.1, 14.2, 15.1, 15.2 | 40% |
| Both nicer | 10.8, 7.7, 12.6, 13.0, 15.0, 14.7 | 51% |

| The whole list, later | The first; the last, s | Share |
|---|---|---|
| No turns | 8.2; 8.6 and 12.2; 15.4 | 95 and 79% |
| A nicer worker, three levels apart | 6.1; 9.2 and 7.8; 12.5 | 67 and 62% |
| A nicer loader, the same | 5.4; 10.6 and 5.5; 8.8 | 51 and 62% |
| **A nicer loader, four levels apart** | 4.9; 14.4 and 6.7; 14.5 | 34 and 46% |
| One loader 14 levels before the rest | 3.0; 8.7 | 34%. Alone it took 1.65 s |

**So turns gain by themselves, and stay.** The loader's lead on the worker is within the noise of these runs. It was chosen since no thread of the agent is then nice while it holds a lock, and no job races its loader.

A level changes a view's pace by about a tenth, not by the kernel's quarter, since most of its work is other threads'. So each turn is two levels, and the later half share the last.
A fluid model of 188 machines, with 10 s of work on each and 13 s for the link, ends so many seconds after the files begin to flow:

| A level is worth | No turns | One level a turn | **Two** | Three | A level for each wave |
|---|---|---|---|---|---|
| 5% | 23.0 | 19.3 | 18.5 | 18.8 | 19.0 |
| 10% | 23.0 | 17.6 | 16.7 | 18.7 | 17.3 |
| 20% | 23.0 | 16.0 | 16.6 | 18.7 | 15.9 |

That is a model, and **no storm was run for this entry.** Two bursts on the rig showed the limits:

- With the site on one busy core, the first of eight had its files at 15.5 s and the last at 21.4. We take the site to have been the limit, and turns order only cores.
- With the site on two, the first of six had them at 11.9 s and the last at 30.5. The early workers' streams, from a link of 10 Gb/s, then went before the late loaders. A storm's machine gets 2.4 MB/s of its link.

The two tests of the worker's turn moved to `worker/loader` with the mechanism.
