# Where the benchmark's rules pull against each other

These are readings of the rules, not measured trade-offs.

## Jobs launch at once, and pin both sides of the diff

A job that launches before the diff is applied gets the older snapshot, so both can't hold for every job.

| Option | Against it |
|---|---|
| Apply one diff beforehand, pin both sides of that, and ship a second | Nobody reads the snapshot that was applied under load |
| Some jobs wait for the diff, with their clocks running | The main figure becomes the diff's time plus a start, and the diff has a target of its own |
| Some jobs wait, and are timed from their own launch | They lighten the first seconds, and find the stores warmer |

I chose the last, with only one job in 20, and the report gives the second figure beside it. In a
run of 2 to 4 jobs that one job is a large share, but the 99th percentile is then the slowest job anyway.

## A fifth of a slice, and directories of over 250,000 entries

A fifth of the largest slice is 200,000 files, and a directory can't be listed in part. Slices are five
equal subtrees with power-law directories, and the largest directories lie outside them. They weigh on
the seed and the diff, and no worker lists them.

## The order of the shared files

The rules fix only that half of the steps stay in a directory. A real import also stays within a package
for long stretches, which would let look-ahead work a subtree at a time. The order here shuffles its
runs over the whole set, and unread files are mixed in one by one, which is the harder case for it.
I expected a 50% chance of staying to need little correction; because directories run out, 58% gave
only 46% of steps, and it takes 65%.

## What the worker itself costs

`os.Open` registers each file with the poller, so workers on mounts use bare system calls. Two such
workers, on 5M files with warm stores, took 0.9 s of user time and 4.4 s of system time together,
their `farsnap mount` calls included. The machine was heavily loaded, and it is one run.
