# A store fetched nothing after an outage

`node.TestACrashLoopInAnOutageAddsFewHolds` failed once, on 04d324d6 under `-race`. The link was cut, the source restarted ten times, and the link was mended. A job then read its files.
One of the two stores fetched all of its own. The other fetched none of its 117 in six minutes, and each of those reads ended at its timeout of 90 s. No byte was wrong.

**What is known.** Afterwards the source had both sessions, with all 82 connections, and had sent only the first store's bytes. The second store took copies from the first, and served them.
Nothing logged a lost session, a stalled fetch or a choked way, and `status` had no problem.

**Where to look.** Without those warnings, either the store never asked, or the source kept saying that the requests were under way. `stalls` says so of any that is queued, or in a batch without a receipt,
however long that lasts. So a session that stays parked or stalled is never mended. A limit there would end such a wait.

It didn't come again in about 135 runs, twelve at a time. It isn't known whether e58bbfc4 has it. The test is unchanged. Open.
