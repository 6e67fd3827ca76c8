# `..` in a subtree shows another directory

**Found by** a tester of jobs. With `current` a link to `vision/code`, `--subtree current/../train` showed the top's `train`, where that path names `vision/train`. `--subtree ../train` showed it too, and `--subtree ..` the whole tree.

**Promise.** A subtree has no `.` or `..`, and `--subtree P` shows only that directory.

**Cause.** `Acquire` (`internal/reader/lease/lease.go`) passes the path through `path.Clean`, so the site's check never sees the dots. d25255d has it too.

**Fix.** `Acquire` refuses `..`. A test of views had used `/sub/../sub/` as an untidy path, and now uses `/./sub/`.

**Test.** `e2e/bugs/mounts/dots-in-a-subtree-show-another-directory.sh`.

A second reader found the test of views as strict. Its path is still untidy, its assertions are the same, and the script covers `..`.
