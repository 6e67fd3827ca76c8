# A refused worker ends its job's pin

Found by a tester of the catalog nodes. A worker on which the user lacked a group withdrew the pin that it had made, though another worker was reading it, and a
third got a newer tree. The agent took a caller's lack of rights for a fault of the pin, and only other users' joins were noted. Now every join is, and such a
withdrawal spares a joined pin in the transaction. A subtree that the snapshot lacks still withdraws it, since nobody can have a view, and a typo mustn't cost a job
its name. The test is `lease.TestWhoEndsAPin`.

Script: `e2e/bugs/catalog/refused-worker-ends-the-jobs-pin.sh`.
