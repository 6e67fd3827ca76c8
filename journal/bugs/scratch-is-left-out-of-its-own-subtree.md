# A subtree in a scratch directory was read-only, without a word

Found by a tester of the clients. `run --subtree vision/out` showed the snapshot's directory, though that path was a scratch directory. Only scratch paths below the
subtree were looked at.

Such a view would show nothing of the snapshot, and wouldn't be a FUSE mount at all. It is refused, with the worker's directory to use in its place. The `scratch` case of
`TestMountAndPins` shows it.

Script: `e2e/bugs/clients/scratch-is-left-out-of-its-own-subtree.sh`.
