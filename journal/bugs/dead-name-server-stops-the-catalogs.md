# etcd gave up on a dial before a name resolved

Found by a tester who read the code beside its libraries. Script: `e2e/bugs/catalog/dead-name-server-stops-the-catalogs.sh`.

With the first of two name servers down, a look-up took 5 s, and restarted catalog nodes never joined.

**The cause.** etcd allows a dial 2.5 s, look-up included, and takes no dialer.

**The fix.** Each member's peer URL has an IP address (`reachedAt` in `internal/meta/quorum/dial.go`). Another node finds it, by connecting to the name, since a machine's
own name often resolves to its loopback. That also ends etcd's own look-ups, of up to 30 s, when it checks the list of members.

**The test.** `TestEtcdNeverLooksUpAName`.

**The cost.** A catalog node whose address changes under the same name must be restarted.
