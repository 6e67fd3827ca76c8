# A file's feed waits for its holes

Found by a tester of crowds. Script: `e2e/bugs/crowd/feed-waits-for-holes.sh`. It takes an ordinary fault.

A file of 64 MiB with 16 holes is warmed, and the link is cut. Twelve workers read it, with `--read-timeout 2s`. The first eight get it all. The ninth and every later one
get `EIO`, in both runs. With zeros written in place of the holes, all twelve read it in under 0.4 s. Without a timeout they should stall for 5 s at each window (not run).

That breaks READ5 and READ6, BURST1 (a feed can cost only time), and READ12, as the holes are fetched whenever the link is up.

From the ninth reader on, a large file comes as a feed. A segment's blocks are all those in its range (`internal/model/list/list.go:61`), and the store waits for every one
(`internal/reader/feed/root.go:97`), though `warm`, reads and evacuation leave the holes cold. The view has meanwhile marked the segment's blocks as on their way
(`internal/reader/view/ahead.go:135`), so reads of hydrated ones wait for `filePackWait`, which takes no notice of the read timeout. Any cold block in a segment would do the same.
A fix might leave out the holes, and have a read ask the stores for what they have once the pack is late.

**The fix.** A view takes no feed for segments that have holes. A read that has waited 5 s for anybody else's fetch, or a quarter of its timeout, asks the stores itself,
which also raises a fetch that another view made in a lower class. After a late pack the view leaves that file's feed for 20 s. All of one read's waits for a list now
share one quarter of the timeout. `TestAFeedIsNotAskedForHolesOrAfterALatePack` and `TestAReadOfAHydratedBlockOutlastsAnothersStuckFetch` show it.

The cost is more load on the stores from a popular sparse file, and from a crowd whose packs are late.
