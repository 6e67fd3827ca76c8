# A pin with one copy lost its files with an expiring head

**Found by** the tester of the core, from a line of [the suspicions](../suspicions.md). Script: `e2e/bugs/source/one-copy-loses-an-expiring-head.sh`.

With `kept_for`, one store of two is down, and the site makes no snapshot for that long. A job pins the snapshot before the head. The site prunes both, and changes a 2 MB file.
The job gets `EIO`, though the store that ran had room throughout. With both stores up, all of the pin is kept. That breaks PIN1, DIR5 and B9.

**Cause.** The pin has a first copy of what the head lacks, so its `Hold` stays and its `CopiedTo` is the head. `onExpiringHeadLocked` in `internal/meta/replica/evacuate.go` and
`BeginWholeMove` in `internal/meta/control/holds.go` take only pins whose `Hold` is the head, so nothing keeps the files that it shares with the head.

cbeea918 has it. ca881442 has no whole moves, and wasn't tried.

**Fixed.** [expiring-head-loses-a-copied-pins-files](expiring-head-loses-a-copied-pins-files.md) has the fix, its test and its cost.
