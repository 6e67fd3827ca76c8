# Without a place for a copy, a job on a lost fork waits for another site's job

*Replaced by [second-place](../second-place.md).*

What is left of [the forked pin](forked-pin-waits-for-anothers-job.md), found while fixing that. Script: `e2e/bugs/sites/forked-pin-waits-without-a-place-for-a-copy.sh`.

A `directory` source had no copy of its catalog, and lost `source.dir` while the destination that was ahead was cut off. It gave that one's numbers again. While the other destination pinned such a snapshot, the first one's
older jobs couldn't read cold files that had changed since. That was against CAT17 and CAT18.

**The cause.** Nothing that the source can reach knows those numbers, and its catalog can have only one snapshot under each. Waiting for the absent site would let one site stop another.

**The fix.** If one of several destinations is away, such a source skips one number for each `interval` since its newest snapshot, and 1,000 more for `farsnap snapshot` (`leapLocked`, in `source/fork.go`).
That is an estimate. If the absent site is further ahead, or the source has forgotten it, the histories can still fork, and those jobs wait until the other site's pins of that time end.

**Cost.** It can't tell a reboot from a restore, so its numbers may skip then too.

Test: `TestADirectorySourceWithoutACopySkipsTheNumbersOfASiteThatIsAway`.
