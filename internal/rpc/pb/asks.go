package pb

import "strings"

// Terms of the link, which both of its ends keep to.
const (
	// BlockClasses counts the classes that a block may have, which come before the tree's.
	BlockClasses = 4
	// MaxAsked bounds the requests of one class that a store has at the source.
	MaxAsked = 1 << 16
	// MaxAlso is in how many more users' queues one block may wait.
	MaxAlso = 1023
	// MaxLanes bounds the connections of one session.
	MaxLanes = 160
	// LaneWindow is what one TCP connection has in flight with Linux's defaults.
	LaneWindow = 4 << 20

	maxLinkName = 512
)

// BlockClass returns the nearest class that a block may have.
func BlockClass(class Class) Class { return min(max(class, 0), BlockClasses-1) }

// Awaited reports whether a job waits for the frames of this class, or is about to. The others are prefetch.
func (c Class) Awaited() bool { return c == Class_CLASS_WAITED || c == Class_CLASS_AHEAD }

// LinkName makes any job's name or account fit for a message and a metric's label.
func LinkName(job string) string { return strings.ToValidUTF8(job[:min(len(job), maxLinkName)], "?") }
