# One queue for waiting jobs' inputs

**Problem.** Each user's `--farsnap-warm` was a `warm` of its own in the link's lowest class. So five users split the link and all started late, one running job cut a warm to a tenth, nothing protected
an input from the next one, and a job showed only `JobHeldUser`.

## The design

An input is now a rule of `keep`, which the sweep makes for the job's user and removes when the last job with those paths has ended. So counting, the user's share of the room, protection, new snapshots and a change of leader
are all as for any rule, and nothing new is saved. The sweep tells the leader twice a second which rules jobs wait for, in each user's order. Without that word they are plain rules.

- **The order** is that in which the inputs would end if their users had equal shares (`meta/keep/inputs.go`). So none ends later than it would then. Only cold bytes count, which a rule's first pass now learns from the stores.
- **The link** has a share for them, whose weight follows the other busy shares, so that it is `inputs_percent` beside any of those.
- **Room.** An input that doesn't fit gets a plain `warm`, and a rule later if its job is still queued when there is room. One that is larger than the stores is passed over.

| Not chosen | Why. Only equal shares were measured |
|---|---|
| Whole inputs in turn, user by user | One of 40 TB would hold up one of 1 GB for nine hours |
| The shortest first | A stream of small ones starves a large one |
| A plan | It is a hint about one subtree, has no globs, and protects nothing |
| The order in the sweep, by making one rule at a time | It couldn't pause a large input for a small one without giving up what that has fetched, and only the first job would get a time |

## What we got wrong

**The first version measured the same as equal shares: a mean of 32.4 s.** Each input had `keep`'s 384 MiB under way, and what has been asked for is shared equally at the source. All five inputs fitted in that.
Now the queue has 16 MiB under way, and what has come in the last second. That grows with the link, and costs an input that is passed about a second.

The sweep first forgot a finished job's rule before its removal was done. A job that was refused in between took the lack of room for final.

An input without room first waited for its user's earlier jobs to end, and one that could never have a rule started cold. Both broke scripts that e58bbfc4's manual allows. A job can wait for a later one,
as with `sbatch --wait`, and both then stood until the time limit. And that release warmed any input that fitted in the stores, where a rule has 30% of them.

| Not chosen | Why |
|---|---|
| Don't wait if the job was submitted by another | A server and its client can both come from a login node |
| Wait only for jobs that haven't started | Such a job may itself wait for the nodes of the one that waits for this |

So no hold waits for another job. The price is that of e58bbfc4: a user's inputs beyond their room can push each other out before their jobs start. The later rule fetches those again.

A tester who didn't write it compared `TestInputsHaveTheirRoomUntilTheirJobsEnd` with b2be9bfb's. It is as strict, for the new promise: the wait for room became a check that the job isn't held, the rules' lives are checked as before,
and it now also needs an input without a rule to be hydrated, and safe once room comes. It doesn't check that little of a passed-over input crosses, and some does: 28 of 250 MiB on a 10 Gbit/s link, which was all that a store of 64 MB would take.
Beside a running job's 12 MiB in that store, no hold lasted over 3 s. Inputs of 12 and 30 MiB were whole, but a later one of 30, and those of 45 and 55, stayed partly cold, and their jobs were told.

## Figures

btrfs and Slurm 22.05, with a round trip of 60 ms, on six cores of a machine with a load of 75 to 170. Times are from submission to the script's start, with a sweep each second, and the bytes don't compress.
Five users submit at once, on a link of 200 Mb/s, which was the limit.

| Three runs each, side by side | Equal shares (4464d678), s | One queue, s | The least, s |
|---|---|---|---|
| 50 MB | 11.4, 13.9, 13.3 | 6.0, 6.4, 7.3 | 2 |
| Three of 200 MB, in the first run | 35.4, 35.4, 35.4 | 13.9, 23.0, 31.0 | 10, 18, 26 |
| 400 MB | 43.4, 44.8, 44.8 | 44.0, 45.2, 44.0 | 42 |
| **The mean wait** | **32.2, 33.8, 34.7** | **23.6, 24.6, 24.0** | 19.6 |
| 50 MB, beside a job that streams cold files | 20.8, 22.1, 21.0 | 8.8, 8.6, 8.3 | 6.7, at 30% |
| 200 MB that are hydrated | 1.7, 3.6, 0.7 | 1.8, 2.5, 1.4 | |

The order alone gives the first four rows, and the share alone the fifth. Of the 4 s above the least, about 2 are the sweep and Slurm's own start, and the rest is what was under way for other inputs.

On a link of 10 Gb/s with three stores the cores were the limit, so these single runs show only that nothing got much slower.

| | 4464d678 | Now |
|---|---|---|
| 800 MB in 10 files | 4.5 s | 3.9 s |
| 60,000 files of 3 KB | 9.7 s | 6.8 s |
| 200 jobs of two users, from the last submission to the last release | 5.3 s | 1.6 s |

An input of 200 MB also came whole through the kill of the leader and a cut of the link.

## What is left

- **A rule follows the head.** A job that names a live pin gets the head's files through the queue, and then a plain `warm` for whatever differs in its own snapshot. Those files are neither queued nor protected,
  and the head's versions of them cross in vain. Likewise a running job's file loses its protection when the source changes it.
- **Rules have 40% of the stores, and a user three quarters of what is free.** A larger input is fetched in the link's lowest class, with no share of the link and no expected time.
- **Slurm gives a held job no priority**, so among those a user's order is by nice value and then by id.
- Inputs that overlap without being the same take their room twice.
- An input that the source's disk limits, and not the link, leaves the rest of the share unused.
