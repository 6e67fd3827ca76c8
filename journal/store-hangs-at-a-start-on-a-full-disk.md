# A store that starts on a full disk hangs for good

Found by a tester of the operator's tools. Script: `e2e/bugs/stores/store-hangs-at-a-start-on-a-full-disk.sh`.

A store with 60 MiB that it could evict is started while its file system has no free block. It neither evicts nor serves, and doesn't exit, so systemd doesn't restart it. It goes on
hanging after room is made. `status` says that it doesn't answer, and offers `retire --dead`, though its disk is whole. A catalog node in the same process waits too. d25255d hangs likewise.

**The promise.** STORE14, B7 and CAT18.

**The cause.** `pebble.Open` waits for a flush (`internal/base/pebbledb/pebbledb.go:88`, from `internal/store/disk/index.go:102`). The manifest's write fails, which halts the database, so `guardedFS`
fails every later try, and Pebble tries for ever. The `directory` driver opens its database in the same way.

Open.
