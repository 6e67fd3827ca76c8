# etcd read key files that the node had refused

Found by a tester who read the code beside its libraries. Script: `e2e/bugs/catalog/one-bad-key-file-stops-the-founding.sh`.

A catalog node got a new certificate without its key, and went on with the last good pair. When the other two restarted, it had to found, and couldn't start etcd.

**The cause.** etcd takes paths, and reads them at each start and each dial.

**The fix.** It is given files in memory that hold the pair in force (`internal/meta/quorum/dial.go`), so no key is copied to a disk. A founder that fails for any
other reason now [passes the turn on](full-disk-blocks-the-restart.md).

**The test.** `TestEtcdUsesTheKeysInForce`.
