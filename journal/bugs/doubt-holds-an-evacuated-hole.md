# A source in doubt holds up what the site has

Script: `e2e/bugs/stores/doubt-holds-an-evacuated-hole.sh`. `e2e/record` found it with seeds 170005 and 170010.

After `source.dir` and the catalog nodes were put back, a read in a hole of an evacuated file waited 31 to 34 s. On a busy link it would wait as long as the doubt lasts, which can be a pin lifetime.
So would a block whose only copy is on an unlikely store. No byte was wrong or lost.

**The cause.** A source with a hold that it can't explain calls no version gone, and it kept silent about a block in doubt. A store looks for a map, or asks all the others,
only after a refusal, a failed ping, or 30 s with nothing delivered. To the store, doubt looked the same as a place in the queue.

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| Search after a timeout | A full link would have every store ask all the others |
| Always ask for the map first | More calls for every large file, and it finds no stray copy |
| Name the doubts in the answer about [overdue requests](../stalled-fetches.md) | Each such read would still wait 5 to 10 s |
| Tell the store at the first doubt | It searches within a tick, half a second, as far as its budget of searches allows |

**Fix.** `LinkReplies.doubted` names a request once, when its read first ends in doubt. The request stays with the source. The store treats that block as it does with the source unreachable.
That is no refusal, so a search that finds nothing fails no read. Test: `store.TestWhatTheSiteHasDoesNotWaitForASourceInDoubt`, which had no answer in 45 s before, and takes under 2 s.
The test's source had to change too: a file that was open ignored every error but "gone", and so served the hole.

**Cost.** A few bytes for each request in doubt. While it waits, its store repeats the search at growing gaps, within the same budget as before.

**What remains.** Blocks that wait for room behind a whole window of doubted ones are sought only on their likely holders while the link is busy, and their maps aren't consulted.
A read that hangs at the source isn't called doubted, since an overloaded disk looks the same.
