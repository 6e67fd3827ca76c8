# A retirement didn't end while the other stores were full and fetching

Found by CI, in `lab check` with seed 1, at a load average near 300. It had [failed the same way before](retirement-rests-too-long.md). Script: `e2e/bugs/stores/busy-heirs-hold-a-retirement.sh`.

**How it showed.** `retire` didn't end in two minutes, and the store's log said only that evacuated data had filled its share. That held for about 50 s, until two pins that nobody renewed after a restore had lapsed.
Their data was freed: at the end the heirs kept 72 and 74 MB of 161, and the retiring store 0.5 MB. But the heirs were full, and wrote some 20 MB a second, mostly for evacuations of short pins.
The logs don't show the hand-over's steps. In a rerun of that fault which logged them, an heir took up to 8 s to make room for one put of 2 MiB. In the script one took 43 s, and `retire` didn't end.

**Cause.** A full heir dropped second copies until it had room. Its fetches took the room as it was made, and added segments as fast as it went through them.
A hand-over's writes also had the lowest priority, so a disk that was never idle never made them. And the last try's failure stayed in `status` through all of the next.

**Fix.** While blocks are coming from the source, an heir stops once as much as it needs has been dropped or evicted, and then writes the frames as it would a fetch's.
A hand-over's writes queue with the fetches'. The report ends once the evacuated data is handed over. The script's `retire` takes 6 s.

**What failed.** Counting only what was dropped: a busy heir has few second copies, and `retire` still didn't end. Trying again for free room, in place of evicting, took 27 s.

**Cost.** An heir that is evicting for fetches also evicts for a hand-over, and shares its disk with it. With the link cut it evicts nothing, as before.

**Tests.** `disk.TestThinningEndsThoughOtherWritesOutrunIt`, `store.TestAnHeirThatIsFullAndNeverIdleTakesAHandOver` and `store.TestALongHandOverDoesNotReportWhatHeldItUpBefore`. Each fails without its part.
Only the script's time shows the step from 27 s to 6 s.

**Since.** The whole check passed twice with seed 1, and the retirement took 14 s and 70 s of its 120. The longer wasn't traced, but its end fits the same wait for restored pins to lapse, which remains.
