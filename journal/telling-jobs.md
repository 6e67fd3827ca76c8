# Telling a job why it waits

## The problem

A cold import of 183 s got its hint about look-ahead at exit, and a job whose source had stopped printed nothing. The
diagnosis existed, in `status`, but that asks every store. Stalls are shared by a whole burst, so running it from each stalled
job would make workers times stores calls at the worst moment.

## Options

None was timed against another; they were judged by the calls that they add.

| Option | Calls in a stalled burst | Verdict |
|---|---|---|
| Each job runs the survey of `status` | workers × stores | No |
| Each agent asks one catalog node for its report | One a worker, each a quorum read of every pin | No |
| News of the source rides on `Pin` and `Renew`; the failure detector supplies the rest | None: a worker with a slow call already renews every 3 s, to learn of ended pins | Chosen |

A cached read or lookup never reaches this code. A miss pays for one small allocation, two readings of the clock and a histogram, and is
entered in a table only if it lasts a second. The list of workers is free likewise: each already holds one `WatchSite` stream.

Who prints it:

- `run` asks its own agent every 2 s, on a new connection. So it survives the agent's restart, and can say that the agent is away.
- Under Slurm no process of ours lives in the step. A watcher process would cost one more a step, and would have to be reaped before
  Slurm removes the step's control group. Giving the agent the step's stderr would keep the step from ending. So the agent writes to
  a pipe, which a thread in slurmstepd copies. The price is that the advice ends if the agent restarts.
- The agent never writes to `/proc/PID/fd/2` of a waiting process: root would be writing to a file that a user chose.

## Seen

Seconds from the start of the wait to the line on stderr, in single runs of a lab on a busy machine:

| Fault | Stopped | Frozen |
|---|---|---|
| The source | 3.9 | 6.0 |
| All catalog nodes | 3.7 | 5.9 |
| All stores | 3.9 | not tried |
| The agent | 5.9 | not tried |

The first test of absent catalog nodes never stalled: listing one directory had already brought the page of its neighbour.

## The age limit

The catalog node checks `--max-age`, not the worker, so that a refusal makes no pin and uses up no name, and one clock judges all of a
job's workers. A Slurm job that is tied to its pin is exempt, or its later steps would fail as the snapshot aged.
