# Reads of lost files were slow to fail

**Found by** [the record](../promise-record.md), with seed 180012. It had two causes.

**A second for each file.** A store calls a block gone after two searches of all stores, and slept 62.5 ms for each store asked after every search. That budget is for searches that repeat while the link is down.
One that the source's refusal calls for now waits 1 ms for each store asked. 200 lost files in turn, with five stores, take under 7 s with the test's set-up. With 200 stores each should take 0.4 s, against 25 s; that wasn't run.
Test: `TestLostFilesThatAreReadInTurnDoNotWaitForTheBudgetOfRepeats`.

**165 s after a restore of both sites.** That was the record's pin lifetime, so a real site would have waited a day. The source held a snapshot that neither restored catalog had, and keeps such a hold while the site may have lost pins.
Meanwhile it called no stub gone. But that hold can serve only if a site lends its tree or has a pin on it. If none does, and the stores have spoken, a stub of a tree that is in use is now gone (`rulesOutUnlisted`).
Any other stub still waits, since it may be that of a pin which has yet to be handed back. Script: `e2e/bugs/recovery/lost-files-wait-out-a-restores-grace.sh`.

**A wrong guess.** A store's log said for 161 s that it had yet to hear of the last change to the list of stores. Its goroutines showed that it had heard at once. The message was stale, and a flight that
waited for its file's map would keep it from being cleared. Such flights no longer count.

**The seed ran twice since.** The first run broke no promise in 24,752 calls, and its median `EIO` took 35 ms. Its slowest took 68 s, which the judge excused by faults. But it was no pass, since the judge missed two of its own forgeries.
The second, on a program that also had the cache's porter, passed with 29,826 calls.

**The Go test can run out of time** on a very crowded machine, since about half of its 7 s is work, and it has 45. A tick ten times as long cured that, but let a fixed delay of 0.5 s for each search pass, so it was undone.
