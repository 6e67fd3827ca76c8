# A link above a subtree leads to its top

**Found by** a tester of the clients. The pinned `projects/vision` had a link `common` to `/data/projects`. `warm projects/vision/common/model` fetched `projects/vision/model`, and exited 0. That breaks WARM1.

**Cause.** `matcher.resolve` uses `withinPin`, for which a directory above the subtree stands for all of it. That holds only at the end of a path.

**Script.** `e2e/bugs/clients/link-above-a-subtree-leads-to-its-top.sh`.

**Fix.** Such a link leads out of the view, like any other to a place outside the subtree.

**Test.** `warm.TestWhatLiesAboveASubtreeIsNotTakenForItsTop`.
