package list

import "github.com/zeebo/xxh3"

// If a crowd of jobs load a program at one pace, all then ask for their own data together, and
// the link idles until they do. So where machines are the limit, whole jobs go first. Any order
// will do that all of a job's workers agree on, so it is drawn from the job's name. A turn is a
// priority, never a gate.
const (
	// LastTurn is the lowest priority, and zero the highest.
	LastTurn = 19
	// Waves is the number of groups of neighbouring turns. Each has its own tree of workers.
	Waves = 4
)

// TurnOf returns a job's turn.
func TurnOf(job string) int { return int(xxh3.HashString(job) % (LastTurn + 1)) }

// WaveOf returns a job's wave.
func WaveOf(job string) int { return TurnOf(job) * Waves / (LastTurn + 1) }
