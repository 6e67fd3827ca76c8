# Cold calls filled the connection to each store

Found by a tester of the clients. With the link cut, 32 views advised 500 cold files each, and another view on that worker then waited for hydrated files. Each cold call
keeps a stream, a server allows 4,096 on a connection, and the rest queued in gRPC with the pings.

A worker now puts at most 3,072 calls for blocks on a connection, and opens another for more (`reader/site/lanes.go`). A quota for cold calls was rejected: nobody knows
that a call is cold until the store says so, one call can have both kinds of block, and calls parked on the worker would be hidden from the link's fair queue.
`TestColdCallsLeaveRoomForHydratedOnes` shows it.

The cost is that a store holds a goroutine for each of a worker's waiting calls, where it held 4,096 at most. The views' limits bound those.

Script: `e2e/bugs/clients/stalled-reads-fill-connection.sh`.
