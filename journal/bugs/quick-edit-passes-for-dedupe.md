# An edit in the snapshot's own tick passed for deduplication

Found by a tester of the source's answers. Script: `source-answers/quick-edit-passes-for-dedupe.sh`.

A site's tool edited its new snapshot within one tick of the clock. The ctime wasn't after the snapshot's time, so it was adopted, and the next diff skipped the inode
as old: later jobs read the edit's bytes. A clock that steps back does the same.

An equal time now rules out an adoption. Apart from that, a diff no longer trusts times: it visits each file that was rewritten in its base, and counts it as changed unless
both snapshots have the same ctime, from before the base was taken.

Test: `TestADiffLooksAtWhatWasRewrittenInItsBase`. Cost: a file that was deduplicated in the base and got only a `chmod` since crosses again.
