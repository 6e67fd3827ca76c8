# `doctor` passes a marked twin

- **Found by** the second tester of the fixes to layers and stores.
- **Script.** `e2e/bugs/operator/doctor-passes-a-marked-twin.sh`.
- **How it shows.** A replacement machine was started once too early, and the old one has been stopped. `doctor` passes it, but it refuses to start. It is minor.
- **Promise.** `doctor` finds what keeps a node from starting.
- **Cause.** `Report.twin` in admin/doctor/network.go does not look for node.dir/twin.
- **Earlier builds.** New with e2accd11, which added the file.

**Fixed.** [copied-config-makes-a-twin](copied-config-makes-a-twin.md) has the fix, its test and its cost.
