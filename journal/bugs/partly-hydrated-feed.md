# A crowd's hydrated reads wait for a cold block

Script: `e2e/bugs/crowd/partly-hydrated-feed.sh`. With the link cut, each worker from the ninth on waited 5 s for hydrated bytes.

**The cause** was not `awaitList`, as the script guesses. A store made a file's pack only once it had all 16 blocks. Views had marked those as on their way, and asked the stores only after `flightWait`.

**The fix.** A file's pack leaves out what is still cold a second after its first block was ready, as a list's pack does. The pack is kept, so only its first readers wait that second.
A segment that is all cold is still waited for, or a crowd would get empty packs whenever it caught up with the link. None of the 12 workers now has a slow read.

**Rejected.** A shorter `flightWait` would send every worker to the stores whenever packs are merely slow. Leaving out cold blocks at once would do so at the front of each cold stream.

**The cost.** A segment with cold blocks takes one more call within the site. Where 4 MiB of a stream take over a second to cross the link, the crowd asks the stores for the late blocks. That wasn't measured.

**The test** is `feed.TestAFilesPackDoesNotKeepHydratedBlocksWaitingForColdOnes`.
