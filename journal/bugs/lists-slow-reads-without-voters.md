# Without a voter, each hydrated file waits half a second

Found by a tester of crowds. Script: `e2e/bugs/crowd/lists-slow-reads-without-voters.sh`. It takes an ordinary fault.

A job loads a program along a reading list, as nearly all do. The voting catalog node is then killed, and a mirror serves the job's listings. 100 hydrated files of 100 KB
take 47.8 s, in both runs. A job that had followed no list takes 0.8 s under the same fault. The same should hold with no mirror, for names that are cached (not run).

That breaks CAT1, by which a running job needs only one node that has its snapshot, and STORE3. BURST1 lets a list cost time, but here a hint costs a job
98% of its rate for as long as the fault lasts.

Only voters take reports (`internal/reader/site/catalog.go:135`). A failed report sets `backOff` (`internal/reader/prefetch/reports.go:79`), but that stops the waits only while
the view has had fewer than eight hits (`internal/reader/prefetch/follower.go:150`). So every later miss waits `placeWait` for an answer that can't come (`follower.go:154`).
A fix might wait for no place from a failed report until one has been answered.

**The fix.** After a failed report, no read waits for a place until one has been answered. Reads also wait for a report only until 500 ms after it was sent, where each
had its own 500 ms. `TestNoReadWaitsForAHomeNodeThatDoesNotAnswer` shows it.
