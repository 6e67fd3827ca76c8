# A full disk stopped releases

Found by a tester of the source's holds. The `directory` driver saved its state before it ran `release`, and gave up if it couldn't. A release now changes the state in memory, and saves it when it can. A crash meanwhile only repeats the release.

Test: `directory.TestAFullDiskStopsOnlyAdoptions`.

Script: `e2e/bugs/source-holds/full-dir-stops-releases.sh`.
