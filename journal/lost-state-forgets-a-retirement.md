# A lost `source.dir` forgets `holds retire`

Found by reading, and shown by a tester of the remaining bugs. Script: `e2e/bugs/remaining/lost-state-forgets-a-retirement.sh`.

One of two destinations is retired and goes on calling. After `source.dir` is lost it gets new snapshots, and reads a file that was made after its retirement. After a plain
restart it stays refused. That breaks HOLD14.

**The cause.** Only the ledger has the mark (`internal/source/operator.go:158`). The list that is kept with the holds leaves retired destinations out (`rollOf` in `roll.go`), so this one passes for new.

Open. Retire it again, or revoke its certificates.
