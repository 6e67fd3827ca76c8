# `--fresh`: a snapshot from after the request

**Problem.** A researcher who edited a file and submitted a job ran the old code for up to five minutes. Only root could ask for a snapshot, and `--max-age` fails a job where it should wait.

## The design

The source counts its rounds. A request gets a *ticket*: the source's run, and the next round. The source notes for each new snapshot the last round that it is sure to follow, and a ticket is served once
the caller's site has acknowledged such a snapshot. The job then makes its pin with that number as a floor. No clock is compared, and nothing is saved: a restart or a recovery voids all tickets, and their holders take new ones.

| Question | Chosen | Not chosen, and why. None of these was built |
|---|---|---|
| Who remembers a request | The job, which repeats its ticket on any catalog node | The control state: a new format, and writes that any user can cause. The leader: a change of leader would cost a second snapshot |
| How requests cross | Each catalog node merges its waiters into one short call at a time | A field in `Sync`: followers would need a way to the leader. A long poll for each job: 1,500 open calls on the connection that `Sync` uses |
| When a round is due | Decided in that call, so a job that has gone causes no more | A timer and a lease |
| The least interval | From the end of the last round that jobs caused | From any round: a job that asks just after a periodic one would wait for nothing |
| A live name | Refused at once. `Pin` also refuses one that is older than the floor | Refusing every live pin in `Pin`: of the workers of one job, all but one would fail, though their pin is fresh |
| How a batch job waits | The plug-in adds `--hold`, and the sweep lifts it and leaves the number in `AdminComment` | Waiting in `sbatch`: a loop of submissions would take an interval each |
| At its timeout | It is released, and fails at its start with the reason in its log | `scancel`: no log, and nobody learns why |

A script that starts without that mark, as after `scontrol release`, does its own waiting on its nodes. So a dead sweep or an early release costs time, and never gives an old tree.

### Sources that adopt the site's snapshots

There a new snapshot may have been taken before the request, and only seen after it. So the first round after a request only looks, and the next snapshot to appear serves it. A copy may have been *begun* before it appeared,
so it takes the one after that. This assumes that the site makes its copies one after another. `fresh.TestNoRequestGetsATreeFromBeforeIt` runs all three kinds against a model, with failed rounds and repeated adoptions.

## What we got wrong

- The reason for a wait was taken after the same call had made a round due, so a source that followed the site always seemed to be reading a snapshot.
- Slurm replays a flag without a value to the second part of a heterogeneous job as `(null)`. That also broke a bare `--farsnap-writable` there.
- The sweep looked every 30 s. It now also lists the controller's job directories twice a second, which costs the controller nothing, and looks at once when a new job needs it.

## Figures

btrfs, three catalog nodes, a round trip of 60 ms and Slurm 22.05 with the sweep at its default, on six cores of a machine with a load of 120 to 170. Each time is from the edit until the job has printed the file, and each job printed the edit.

| | Seconds |
|---|---|
| `run` without the flag, which printed the old text | 0.31 |
| `run --fresh`, five times | 0.65 to 0.90 |
| `srun` | 1.1 |
| `sbatch`, three times | 1.7 to 2.1 |
| `sbatch` while the source is dead, from its start | 3.6 |
| `sbatch` in a pause, from the kill of the leader and the resume | 2.9 |
| `sbatch` with the link cut, from the mend | 4.8 |
| 100 `run --fresh` at once, with an interval of 2 s | 15 for all, on three snapshots |

The least is about five round trips, or 0.3 s, and the snapshot itself.

## What is left

- With several trees, a batch job waits in the queue only for the first. It waits for the others on its nodes, for `--start-timeout` at most, since their sweeps would all have to agree on one hold.
- A restart of the source voids tickets. If it follows the site's snapshots, a waiting job may then need one more of those.
