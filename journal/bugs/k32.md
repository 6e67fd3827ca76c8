# Thirteen users take all pins

K32, found by reading and repeated by a tester of the catalog nodes. Each user could take half of what was free, so the fourteenth got none. The last eighth of the
room now goes out in shares of 1/32, which takes over a hundred greedy users to exhaust. The test is `control.TestAHundredGreedyUsersLeaveRoomForTheNext`.
