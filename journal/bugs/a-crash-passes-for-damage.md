# A crash passed for damage

The fault check once ended with `status` naming damage on a store's disk that no fault had touched since it was wiped. The store had only been killed, and started with a lower capacity.

**How it was found.** The run's logs were gone, so each place that counts damage was a suspect.

| Guess | Trial | Result |
|---|---|---|
| A buffered read meets a direct write at the end of a growing segment | 400,000 such reads on ext4 | None was wrong |
| An old index brings back an echo's label | The echoes' model test, with an index from some steps before | Nothing, since it emptied all segments at once |
| Any race with `kill -9` | A child process puts, reads, labels, releases and evicts, and is killed within 1.2 s, over and over | One count in some hundreds of kills, and none in 833 after the fix: "the basis of an echo" |

**The cause.** The index is saved every 5 s, and either copy of a label restores the other. So a kill brings back the labels that were last released. If eviction has meanwhile deleted the basis of an echo
but not the echo, the first read finds a labelled echo without its basis. Nobody needs it, and no disk is at fault.

**The fix.** A basis that has gone is a doubt, as it already was when the sweep for dangling entries came first. Repair looks again, and `status` says nothing. Only a basis with other bytes is damage.
The same trial checks that every version whose label was confirmed, and not released, reads after each kill.

Whether the fault check met this very cause can't be proved.
