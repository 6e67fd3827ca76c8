# One dead snapshot stopped the source

Found by a tester of the source's answers. An old snapshot's `EIO` failed all of `Take` and `Held`. It is now that hold's doubt, and a diff needs only its manifest.
The cause and the fix are in [unmounted-snapshot-is-released](unmounted-snapshot-is-released.md).

Test: `directory.TestADeadSnapshotStopsNoOther`.

Script: `e2e/bugs/source-answers/one-dead-snapshot-stops-the-source.sh`.
