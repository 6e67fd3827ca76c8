# One unreadable block stopped a pin's evacuation

Found by a tester of the stores. Script: `e2e/bugs/stores/unreadable-file-stops-evacuation.sh`.

Every try stopped at one bad block at the source. After `holds break` the job had 15 of its 100 sound files.

**Cause.** One failed block failed its batch, and the rest of the pin was skipped.

**Fix.** The stores pass over such blocks and keep all the others. The hold stays, and `status` says how many blocks it is for. The next try reuses the labels, and rests four times as long as the last took.

**Shown by** `evacuate.TestAnUnreadableBlockKeepsTheHoldButStopsNoOther`, `store.TestKeepPassesOverWhatTheSourceCannotRead`.
