# A store that restarts daily never checked its evacuated data

Found by a tester of the core. Script: `e2e/bugs/stores/restarts-put-off-the-daily-check.sh`.

A damaged store ran three times for 23 hours and found nothing, and 4 of 20 files went with the other disk.

**Cause.** The 24 hours were counted from the start of the process.

**Fix.** A store [checks at each start](short-segments-pass-for-copies.md), so no date needs keeping.

**Shown by** `store.TestAStoreThatRestartsWithBadFramesIsRepairedBeforeItSaysSo`.
