# A runner showed another user's list

The tester of the read path found it. By inotify on his own view, one user was told 192 of the 200 files that another had chosen.

**Cause.** A runner opened every name of the list that its view followed.

**Fix.** A list keeps who added each block, and a view takes only its own user's names. Lists for each user would be simpler, but then the burst of many users would share no feed.

**Test.** `TestARunnerGetsOnlyItsOwnUsersNames`.

**Cost.** A job has no runner for the parts of a list that others, or an earlier release, have added. It still gets their contents by the feed. A list's file has format 3, and `FollowReply` a new field.
