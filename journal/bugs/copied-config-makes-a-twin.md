# A copied config makes a twin of a running node

**Found by** the tester of the operator's tools. Scripts: `copied-config-ends-a-retirement-early.sh` and `copied-config-unseats-a-catalog-node.sh`, in `e2e/bugs/operator`.
A second machine was started with a running node's config. An empty store then ended the real one's retirement, and hydrated blocks were lost. Two catalog nodes took the vote from each other.

**Cause.** Namesakes were told apart by their addresses, and a copy advertises the same one.

**Fix.** A node calls its own address before it starts, and every 2 s after. It exits if another process with its certificate's name answers. A ping's reply names its process for that.
It leaves the empty file `node.dir/twin`, which stops later starts. Without that, its service restarted it every 2 s until the real node was silent (`restarted-copy-ends-a-retirement-early.sh`). `doctor` calls that address too, and looks for the file (`doctor-passes-a-marked-twin.sh`).

**Test.** `TestACopyOfARunningNodeExits`.

**Cost.** One more connection for each node, and 2 s more at the start of one whose own address drops packets. A copy that first starts while the node is down speaks for it, until 2 s after that returns.
