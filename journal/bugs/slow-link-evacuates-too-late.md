# On a slow link, evacuation started too late

What was left of K19, shown by a tester of the remaining bugs. Script: `e2e/bugs/stores/slow-link-evacuates-too-late.sh`.

A pin held 45 MB, which takes 150 s to cross a link of 2.4 Mbit/s, while new data filled the source in 280 s. The first evacuated megabyte arrived after 185 s, and a write at
the source failed after 279 s. That broke HOLD8.

**The cause.** The default budget expected 50 MB/s, unless the config had a lower cap.

**The fix.** The link measures what it would carry for evacuation: its rate while it has a backlog, times evacuation's share beside the other work, and half at most. A link
that has never been full shows only a lower bound. The budget hopes for 50 MB/s of such a link until the source will be full within a day, and then goes by that bound.

That alone failed the script. Evacuation began in time, but the link's first window of 8 MiB took 27 s to cross, and even `status` couldn't pass it. The window now
[starts smaller](stream-starves-on-a-slow-link.md).

**The cost.** An idle link has to be [probed](idle-link-evacuates-early.md).
A link that becomes slow while it is idle is still taken for fast until it is next full.

Tests: `TestASlowOrUnmeasuredLinkEvacuatesSooner`, `TestOnlyAFullLinkShowsItsRate`.
