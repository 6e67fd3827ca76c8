# Images of the five witnesses undid names, though other stores had kept their disks

Found by the tester of suspected bugs. Script: `e2e/bugs/pins/witnesses-images-undo-names.sh`.

With the link cut, a name got a second tree, and an ended pin returned.

**The cause.** The other stores were sent a header only when the head or the witnesses changed.

**The fix.** The header has the revision of the last confirmed change of a name. A state that still lacks it, once the witnesses have been heard, begins an amnesia, as it does on the source's word.

**The test.** `TestABriefCopyShowsImagesOfAllWitnessesThatLackAName`.

**The cost.** While names change, at most 20 more small writes a second over all stores. So a change of the last 3 s, and 50 ms for each store, is known only to the witnesses.
