# A disk that hung on reads looked well (K26)

Found by a tester of the stores. Script: `e2e/bugs/stores/hung-disk-looks-well.sh`.

`status` had no problem, and reads of that store's share took 16 s.

**Cause.** Only writes were watched, and the next store forwarded to the hung one and waited too.

**Fix.** Reads and the survey of the directory are timed (`store/disk/hang.go`). After 3 s without an answer the store reports it and refuses readers, if another store is up. Those reads now take 6 s.

**Shown by** `store.TestAStoreWhoseDiskHangsOnReadsSaysSoAndGivesWay`.
