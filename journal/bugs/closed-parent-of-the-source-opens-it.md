# A closed directory above the source doesn't close its views

Found by a tester of the operator's tools. The script is `e2e/bugs/source/closed-parent-of-the-source-opens-it.sh`. Lines are those of d25255d.

**How it showed.** The subvolume has mode 755, and lies in a directory of mode 750 that keeps other users out. In a view, a stranger reads its files. `doctor` has no warning, and the manual
doesn't mention the case. It showed 2 of 2; the control, with mode 750 on the subvolume itself, passed.

**The promise.** SEC5: users read only what the source's owners, modes and ACLs allow. An NFS export of that directory would be as open, but SEC7 takes this care for a `--subtree`.

**The cause.** The tree begins at the subvolume, and `fileSystem` in `internal/admin/doctor/machine.go:23` looks at nothing above it.

**The fix.** `doctor` names such a directory. Test: `TestADirectoryThatGuardsTheSourceFromAboveIsFound`. That closed nothing. [The real fix](closed-parent-guards-no-view.md) came later.
