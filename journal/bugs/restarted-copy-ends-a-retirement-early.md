# A copy of a store's config gets in when the store is silent

- **Found by** the tester of the stores' fixes. Script: `e2e/bugs/operator/restarted-copy-ends-a-retirement-early.sh`.
- **How it shows:** a machine with a copy of a running store's config passes `doctor`, and its daemon exits. `farsnap-node.service` starts it again every 2 s, without limit. As soon as the real store is silent for 2 s, the copy runs, and its empty disk ends that store's retirement: 20 MB of hydrated blocks are gone. Breaks OPS12.
- **Cause:** `findTwin` (`internal/node/twin.go`) forgets what it saw when the process exits, and takes no answer for no twin. `doctor` doesn't call `node.advertise`.
- **Since:** ca881442 and cbeea918 let the copy in at once. 99cb27f5 mends only the case in which the copy is started once.

**Fixed.** [copied-config-makes-a-twin](copied-config-makes-a-twin.md) has the fix, its test and its cost.
