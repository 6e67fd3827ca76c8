# Today's date is older than a Unix time

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/todays-date-is-older-than-a-unix-time.sh`.

After a copy that is named by Unix time, a later published one that is named by the same day's date is refused as older. ca881442 lacks this bug.

**Promise.** The copy that was published last is the newest, unless its name has an earlier date (`docs/drivers.md`).

**Cause.** `follows` in `internal/source/driver/directory/order.go` takes a bare date for midnight in UTC, and answers `ErrOlder` before it allows for the rest of the day or an unknown zone.

**Fix.** A bare date is older than an exact time only once that day has ended in every zone. Until then the seal decides.

**Test.** `TestOnlyANameThatIsKnownToBeNewerFollowsAnother`.
