# A shared file system takes a job's view unnoticed

**Found by** a tester of the clients. A job's `--at` lay on bindfs, which stood for a shared home. The directory was removed and made again behind it, with one lookup in between. The job then listed an empty tree, and ended with status 0.

**Promise.** A view never changes while it lives. If `PATH` is removed from outside, `run` kills its command and fails.

**Cause.** A lookup that fails has the kernel drop the name, and detach what is mounted on it. The next lookup finds the same inode number, and gives the open directory its name back. `run` looks only for ` (deleted)` in that name
(`internal/worker/job/place.go:32`), and not whether the view is still mounted there. A local rename of a directory above `--at` also leaves `$FARSNAP_ROOT` empty with status 0, and the README's known issues lack that.

**Script.** `e2e/bugs/clients/shared-disk-takes-a-jobs-view.sh`. d25255d has it too.

**Fix.** `run` now watches the view's mount, and not the directory under it. The helper sends it the job's root directory, and a file that keeps the job's mounts in being. `run` fails if the mount is detached or has moved, or if the path,
followed from that root, leads elsewhere. That also covers a rename above, and a replaced link. While the job runs it looks only in the kernel's caches, since a failed lookup of its own would detach the view.
**Test:** `TestAJobFailsOnceItsPathLeadsElsewhere`; the script has the shared file system.

**Cost.** A job of root's that unmounts its own view, or covers a directory above it, now fails too.
