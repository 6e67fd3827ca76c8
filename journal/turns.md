# Turns

*Turns are now drawn by view: see [overlap](overlap.md).*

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
