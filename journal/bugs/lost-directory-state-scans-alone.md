# A `directory` source that had lost its state scanned while the link was down

What was left of K15, found by reading. SRC3 says that a source which has lost `source.dir` starts no full scan until a destination has called. This one scanned after five seconds.

**The cause.** The driver keeps its holds in `source.dir`, so a loss looks just like a first start.

**The fix.** Both now wait for a destination, or for `farsnap snapshot`, and `status` says so. Test: `TestADirectorySourceGoesOnAfterLosingItsState`.

**The cost.** A new `directory` source begins its first scan only when the destination is up, unless it is asked to.
