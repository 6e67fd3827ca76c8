# Reads through a shared pin were charged to its owner

Found by a tester of Slurm and users. On a full link, four users of a shared pin got one share between them and its owner. A view's account came from its pin.

It now has the user who asked for the view, in the agent, `warm` and the Go client. For that, [users no longer share a view](forced-unmount-ends-others-jobs.md).
`TestAViewIsChargedToItsUserAndNotToThePinsOwner` shows it. What others read through a `mount` is charged to whoever made it.

Script: `e2e/bugs/slurm/shared-pin-is-charged-to-its-owner.sh`.
