# `keep` of a user's own link to a mount's `envs/current` keeps what that meant in the mount's snapshot, for good

**Found by** the tester of the clients. `keep --wait --name env ~/env` exited with 0 while the current release was cold.

**Promise.** A rule follows links in the newest snapshot.

**Cause.** `resolve` in `internal/worker/warm/locate.go` uses `EvalSymlinks`, which goes on through the links inside the view.

**Script.** `e2e/bugs/keep/own-link-ties-a-rule-to-an-old-release.sh`.

Open.
