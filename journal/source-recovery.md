# A source that can't trust its own disk

## The problem

The source's directory may be gone, or an old copy, and the source can't tell an old copy from a
current one. Say the copy has snapshot 5 as its newest and 4 as the head. Since then 5 was applied
and pinned. The restored source takes a snapshot, sees that 5 is neither newest, head nor offered,
and releases it. What is held matches its ledger exactly, so no check at start would notice.

## Holds

The rule is that everything found held at start stays until the destination has given a complete
list of pins. That costs one more hold for each restart during an outage. In return the ledger is
never a reason to release, which had two uses that weren't planned: a damaged ledger can be treated
as a lost one, and an acknowledgement can release holds while the ledger's disk is full.

A restored destination is the mirror case. For one pin lifetime its lists are incomplete. Keeping
every head of that period would hold 288 snapshots, so only what is held when the period begins is
kept: pins on later heads are in the lists.

The first version took "the last list was complete and this one isn't" as that beginning.
`TestARestoredDestinationLosesNoHold` lost a hold with it. The test restarts the destination to back
it up, which makes its lists incomplete for five seconds, and restored it within those seconds. Each
leader now sends a random term, and an incomplete list in a new term begins a new period.

## The catalog

Stubs carry content versions, which only a catalog knows. These were the ways to get them back; only
the last was built.

| Way | Why not |
|---|---|
| Scan the held head again | Every file gets a new version, so all that is hydrated is useless and old pins can't be served |
| Scan it, and take only versions from the destination | A scan of 800 million files, and a second wire format |
| A push form of the transfer | A second code path for resuming and checking |
| The ordinary pull, through tunnels that the destination opens | Chosen: about 50 lines, and the destination still does all the dialling |

Real divergence then needed no mechanism of its own. `farsnap takeover` is the same recovery followed
by a full scan, and the destination sees an ordinary diff with a higher number.

The destination's reclaiming at first dropped snapshots in the middle of that copy, and the source
began again from nothing. The leader now doesn't reclaim while it lends its catalog.

## What is still lost

If the newest snapshot is deleted by hand, the next is scanned in full and every file gets a new
version. An older held snapshot could vouch for most of them, but the catalog would have to fold a
diff from a snapshot that isn't its newest.

## An exception that didn't last

b05c7ba spared restarts their extra hold: the ledger named the newest snapshot, and one that it showed as never
offered was freed from doubt. But a copy of the directory made just before that offer, and restored while the link
is down, looks the same, and the source would then release a snapshot that jobs have pinned. Nothing on the
source's own disk tells the two apart, so the exception was removed. A hold too many costs space until the link
returns; one too few loses data.

## A witness outside the source's directory

That left a crash loop in an outage adding a hold for each restart. The two cases differ only in whether an offer was made,
so the offer has to leave a mark where a restore doesn't reach.

| Way | Verdict |
|---|---|
| Tell a copy by its inode number or birth time | A rollback in place, or moving the original back, keeps both |
| Promise, when a snapshot is taken in an outage, never to offer it | Safe after any restore, but needs a fresh snapshot when the link returns, which a source that follows the site's can't take |
| Mark the offer on the file system that has the holds | Chosen for btrfs: an xattr with the highest transaction offered, synced before the destination hears. There is no window, since a new snapshot is above it from birth |
| Take no snapshots after a restart until the destination calls | Releases nothing, so it is safe with every driver, but the source's catalog falls behind. Chosen as the backstop, from three holds in doubt |

A whole machine restored from an image brings back an old xattr too. So the mark carries the boot id and counts for nothing after
a reboot, which costs one hold. What remains is putting back old images of both the data's file system and `source.dir` without a
reboot, with the link down. That destroys every later hold anyway, and may now release the image's newest as well.

`TestACopyFromBeforeAnOfferReleasesNoPin` is the case that ended the first exception. The outage test now kills the source nine times, and
still sees four holds at most.

## The list of destinations

With its directory gone, the source waited only for destinations that were calling, and a silent one lost its holds. The list is now kept
where the holds are, so the two can't be lost apart. Having each destination remember the others would miss one that was added while it was
down, and keeping everything until an operator speaks would end recovery without one. Neither was built.

## No scan before a destination's word

The promise check [caught a source on an old disk scanning](promise-check.md#a-needless-scan-after-an-old-disk), 0.13 s before the destination called. The source waited only if it
found holds that its catalog didn't know. We had taken that for the sign of every old disk, but the directory driver's record of its holds is restored with the catalog,
so the two agree. A scan after a rollback, or after a diff that found its base gone, didn't wait at all.

The wait now stands before the scan itself, and before the snapshot too if the newest is gone, since the directory driver walks a snapshot to take it.

| Way | Verdict |
|---|---|
| Scan, and let the recovery interrupt | What it did. With the link down it wastes hours of the site's disks, and nobody can use the result until the link is back |
| Wait a few seconds | The same, with the link down. Kept only for a directory driver with no state, which looks just like a first start |
| Wait for every known destination | One that is gone for good would stop the others |
| Wait for one, and 15 s for the rest | Chosen. When a scan is really needed, it now begins at the end of an outage, not during it, if the source restarted in that outage |

A scan that `farsnap verify` orders doesn't wait, since no destination could spare it. A diff still goes on alone after five seconds: it is cheap, its UUID tells it from
the destination's snapshot of that number, and it is offered only to a destination that is in step.

## Several destinations

Looking for other ways to number a snapshot too early, we found that recovery worked for one destination only. The source took the catalog of the first that called.
A second with another head was then refused for good, since each has only its own head and pinned trees, and a takeover for it stopped the first. One with the same
head but an older pin was accepted, and by our reading its reads of changed files then waited for a recovery that never came. The only test of it had a made-up second destination.

| Way | Verdict |
|---|---|
| Recover from the one that is furthest ahead, and send the others the whole tree | Their pinned trees stay unknown to the source, so their jobs can't read |
| Put a missing tree into the middle of the catalog | The catalog only appends, and each record's lifetime depends on that |
| Rebuild from the union of their trees, in order | Chosen. The ordinary pull does it, with a whole tree wherever no lender has two in a row |

A recovery waits 15 s for the destinations that the source knows, and a later one starts another, in which those in step lend too. That costs them their cold reads
for as long as it takes. A lender that goes silent is left out of the next attempt, where it used to hold up all the others until it was retired.

Two histories fit unless a number names two snapshots, or a higher number was taken earlier, which would show a destination an older tree after a newer. The source then
skips past the stopped destination's numbers, so the two fit as soon as the other has moved on. A fork can leave a tree without a version between two that have it,
so the search for a stub no longer ends at the first tree that lacks it.

## Snapshots that 0.1.0 adopted

The directory driver finds a snapshot again by the hashes in its UUID, which those of 0.1.0 lack. We looked for a sound way to find them by their listing, and left it.
Two of a site's snapshots can agree in every name, size and ctime and differ in bytes, when one was taken in the middle of a write. If the right one has been deleted, nothing
tells its twin from it, and wrong bytes are worse than `EIO`. The gap needs `source.dir` to be lost while a pin from before the upgrade lives, and costs that pin only the
files that have changed since and aren't hydrated.

## A recovered source that adopted nothing

A promise check of the directory driver with only lost and old disks (seed 3979670123) broke `recovers`. After a wipe the source recovered snapshot 22, and then adopted
no other, with nothing in its status. The driver tells new snapshots by a record of those that it has seen, and a recovery or an upgrade has none. Until the next adoption it went by
names, and that run's random name `25501563-…` looked later than all that followed. It now guesses by names once, and records the guess.
