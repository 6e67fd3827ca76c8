# verify waited two minutes for a frozen node

Seen once by a tester of the operator's tools. It has no script.

**The cause.** Connections within a site give a handshake two minutes, for the sake of crowds, and `verify` had no limit of its own.

**The fix.** A store or catalog node that gives no first answer in 20 s is `unchecked`. With one of each frozen, it now ends in under 25 s.

**The test.** `TestAFrozenNodeIsSoonLeftUnchecked`.

**The cost.** A node that is that slow is left unchecked too.
