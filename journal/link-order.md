# The order of the link

## The problem

The classes' shares were nearly flat: 35 for large waited reads, 15 for look-ahead and `warm`, 5 for streams. So a blocked stream kept
27% of its rate beside one `warm`, and look-ahead for a starting job ranked with `warm`. Jobs shared a class equally, so ten pins got
ten shares, and 1,500 first reads all ended in the last moments of their wave.

## Weights

Strict priority with floors and steep weights are nearly the same thing, and the queue already had weights. Each step down is now
a factor of 4 to 9. The figures are counts of turns in `schedule_test.go`, which has no timing in it.

| Beside each other | Before | Now |
|---|---|---|
| First reads; streams | 87% | 97% |
| Look-ahead; streams | 75% | 88% |
| A stream; `warm` | 25% | 90% |

Swapping the two lowest weights had been tried, and gave a stream only 47%. Through a mount at 400 Mb/s, `dd` kept 93% of its rate beside a `warm`
(42.8 of 45.8 MB/s), and 25% with 0640bcf; one run each.

Wrong guess: that evacuation could stay with `warm`, at the bottom. On a busy link 11 MiB of it then took 55 s while holds grew, so the
stores' own work has a share of its own.

## Who is starting?

Steep weights make the top class worth having, and any job that reads at random is "waited" for ever. Three ways to tell a start were weighed:

| Way | Why not, or why |
|---|---|
| The view says so | It knows no better: a loader's first minute looks like a start. And a new pin would start afresh |
| The pin's age | The same hole, and a job may start its real work long after it pins |
| **An allowance of bytes for each job and user, which refills** | It needs nothing from the view, and bounds what any number of pins can gain |

Only the last was built. Past the allowance, reads share the streams' weight and still pass their own user's streams for a while. The sizes
cover the full storm as one user (1.4 GB of look-ahead and 6.3 GB of first reads) twice over. One user's 10,000 first reads would
exceed it, and the last 60% would share equally with other users' streams.

The queue at the source isn't the only one. A store's window and its queue of unsent requests were shared by job too, and a user with 100 pins
would have left another 2 MB of window on each store, which is less than a fair share needs at 60 ms. Both are now by user first.

## Whole jobs first

Round robin by block finishes every job at the end. With turns of 32 MiB in order of arrival, a job of five workers fits in one turn, a larger
one goes to the back after each, and a newcomer still passes old jobs. The last job ends no later.

| 1,500 first reads beside 50 streams, 10 Gb/s, where the transfer alone takes 5.03 s | p50 | p99 |
|---|---|---|
| Equal shares, in an earlier sitting | Not recorded | 5.8 s |
| Turns and steep weights | 2.6 s | 5.0 s |

Through 56 real stores at 400 MB/s, 75 jobs from idle were ready after 0.25 s (first), 2.2 s (median) and 4.15 s (last), which is 95% of the link.
Each is one run on a quiet 32-core machine.

A heavier job used to start with less lag than others, since credits are divided by weight. In order of arrival that put it last, so
with turns the lag is the same for all.

Waiting in order has a price at the stores: most flights now wait over 2 s, and each was put to all other stores twice a second, again and again.
While the link delivers, a flight is now put to them once, in rounds 2 s apart.

## The rules as built

The manual leaves these constants out.

- Within a class, users share equally, by bytes on the wire, however many pins they have. A user's jobs divide that share.
  A job is a pin, and its user is the pin's owner.
- A user's jobs take turns of 32 MiB at large `waited` files, in order of arrival. So in a burst they become ready one
  after another, not all at the end.
- A user or job that has been quiet goes first for up to 32 MiB. A stream that pauses between two files makes up for 160 MiB more.
- Within a job, the first 4 MiB of a file don't queue behind the rest of other files.
- A block that a reader starts to wait for moves up to that reader's class.
- A slow or paused store gets only what it takes. Its requests stay queued and hold up no other store.
- A store writes waited blocks first. It is sent others only while under 48 MiB of them wait for its
  disk, so classes and weights also hold when the disk is slower than the link.
- While 8 or more `waited` or `look-ahead` reads run at once at the source, its work on a new snapshot pauses, so that a burst's
  shared files get its cores and disk first. It pauses for 3 s at a stretch, and for a quarter of the time in the long run.

`waited` and `look-ahead` pass streams only within an allowance. Beyond it they share the streams' weight, and keep their
names in reports. Look-ahead may use three quarters of a job's allowance, and has [as large a part of a user's to itself](plans-in-turn.md).

| Allowance, before compression | At once | Comes back at |
|---|---|---|
| A job's | 4 GiB | 4 MiB/s |
| A user's | 16 GiB | 32 MiB/s |
