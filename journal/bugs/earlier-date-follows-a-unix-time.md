# An earlier date follows a Unix time

**Found by** the tester of the source. Script: `e2e/bugs/source/earlier-date-follows-a-unix-time.sh`.

After a copy named by Unix time, one named with last year's date was published. New jobs went back to it.

**Cause.** Names of two kinds were compared only if there was no seal, and only if they were a day apart. Otherwise the seal or the ctimes decided.

**Fix.** `directory/order.go` puts any two dated names on one scale. An earlier one is refused. Without a seal, so is one that an unknown zone or a job's number might make earlier.
After a snapshot with no date in its name, a name that is surely before that one's time is refused, whatever its ctimes.
Those still decide within 38 hours of such a snapshot, if the name has no zone: refusing there would stop every change of driver for a day.

**Test.** `TestOnlyANameThatIsKnownToBeNewerFollowsAnother`.

**Cost.** After a change from names with a zone to names without, or back, unpublished snapshots are refused for 14 hours, or until `farsnap snapshot --allow-older`.
