# A grown rule takes a user past their share

Found by the tester of the fixes to pins. Script: `e2e/bugs/keep/grown-rule-takes-a-user-past-their-share.sh`.

A user has two rules, and the older grows. Both stay kept with 95% of the room, and other users' rules are refused. ca881442 made the newer one unfit.

**The promise.** A user may take three quarters of what older rules of others have left.

**The cause.** `fitLocked` gives the older rule the user's whole share, without taking off what is promised to their newer rules. Those then keep their promises.

Open.
