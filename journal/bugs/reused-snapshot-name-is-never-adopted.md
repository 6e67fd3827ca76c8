# A snapshot with a reused name was never adopted

Found by a tester of the source's answers. `nightly` was deleted and taken again, and passed for the one already held. The cause and the fix are in [unmounted-snapshot-is-released](unmounted-snapshot-is-released.md).

Test: `directory.TestAReusedNameIsAnotherSnapshot`.

Script: `e2e/bugs/source-answers/reused-snapshot-name-is-never-adopted.sh`.
