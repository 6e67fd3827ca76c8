package list

// If a crowd loads a program at one pace, all then ask for their own data together, and the link idles
// until they do. So where machines are the limit, some views go first. Each draws its turn by itself, since
// a job's workers on one machine would otherwise all finish together. A turn is a priority, never a gate.
const (
	// LastTurn is the lowest priority, and zero the highest.
	LastTurn = 19
	// Waves is the number of groups of neighbouring turns. Each has its own tree of workers.
	Waves = 4
)

// TurnOf returns the turn of the view with that random id.
func TurnOf(view uint64) int { return int(view % (LastTurn + 1)) }

// WaveOf returns a turn's wave.
func WaveOf(turn int) int { return turn * Waves / (LastTurn + 1) }
