# Hard links stop the head's evacuation

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/hard-links-stop-the-heads-evacuation.sh`.

With `kept_for`, a pin on the head whose files have many hard links is not evacuated though it fits, and gets `EIO` once the site prunes.

**Promise.** Pins are evacuated after half of `kept_for` (`docs/drivers.md`).

**Cause.** `eachFileIfAllFit` in `internal/meta/evacuate/whole.go` counts a file once for each of its names.

**Fix.** A file counts and is sent once, among up to a million with several names.

**Test.** `TestAFileWithManyNamesTakesRoomOnce`.
