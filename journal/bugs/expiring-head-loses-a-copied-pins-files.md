# An expiring head loses the files of a pin with one copy

**Found by** reading. Script: `e2e/bugs/source/expiring-head-loses-a-copied-pins-files.sh`, also with `DOWN=1`. The tester of the core found it too, with `one-copy-loses-an-expiring-head.sh`. A pin had [only a first copy](../room-for-evacuation.md), since a second didn't fit or a store was down.
The head stayed for all of `kept_for`, and the site deleted it when it made the next. The file that changed then gave `EIO`, though the stores had room.

**Cause.** A first copy has only what the head lacks. All files were kept only for pins that had arrived on an expiring head, which takes two copies.

**Fix.** Such a pin gives up its second copy, and makes one copy of all that it reaches, in a try of its own. It then holds no later snapshot, so `copied_to` is 0.
No copy of only the changes replaces that one until there is a head that isn't expiring. The head's expiry also ends the pin's rest.

**Tests.** `TestAPinWithOneCopyGetsAllOfItsFilesBeforeTheHeadExpires`, `TestAPinWithOneCopyStopsRestingWhenTheHeadExpiresAndAgainForTheNext`, `TestOnlyTheLastWholeFirstCopyOutlastsAnAbandonment`.

**Cost.** Each try of such a pin reads all of its files on the stores. One whose files don't fit even once [still loses them](pruned-head-loses-a-large-pins-files.md),
and while a store is down it then tries at intervals, where it used to wait for that store.

**A paused store** put that copy off by a further 30 s (`DOWN=pause`), since giving room back and asking for capacities each waited for it. They no longer do (`TestAFirstCopyDoesNotWaitForASilentStore`).
Nor does [the second copy](hung-store-outlasts-a-short-kept-for.md).
