package pb

import "time"

const (
	// PoolInterval is how often a member of a pool calls JoinPool.
	PoolInterval = 5 * time.Second
	// MaxPoolMembers bounds the homes on one pin. Further workers use the pool, and lend it nothing.
	MaxPoolMembers = 1024
)
