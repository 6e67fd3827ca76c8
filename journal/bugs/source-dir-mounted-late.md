# A source wrote over a disk that was mounted late

Found by reading, after [the same bug of a node](late-disks-give-a-name-another-tree.md). It has no script.

A source that starts before the disk of `source.dir` is mounted writes its ledger and catalog by path, and so over the real ones once the disk is there. It now ends when
its lock file is no longer at its path, as a node does.

Test: `TestASourceWhoseDirectoryIsReplacedEnds`.
