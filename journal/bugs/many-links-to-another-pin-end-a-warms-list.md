# Many links to another pin end a `warm`'s list

**Found by** the tester of the fixes to `warm`. Script: `e2e/bugs/reads/many-links-to-another-pin-end-a-warms-list.sh`. It came with [an earlier fix](warm-misses-a-link-out-of-an-inner-view.md).

Tens of thousands of lines of a list lead out to a view that is refused. At the next line in a view that isn't open yet, `warm` gives up the list, and says that too many views are mounted.

**Cause.** `treeOf` adds to `treesBytes` before it opens the view, and remembers no failure. So each such line counts as one more view.

**Fix.** A view counts once it is open. The script is the test.

**Cost.** None known.
