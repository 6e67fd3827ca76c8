// Package link moves blocks across the WAN. A store's Client asks for them over
// many long-lived connections. The source's Server queues all requests in one
// fair queue, and sends only as much as keeps the link full, so that what is
// urgent never waits behind a socket's buffer.
package link

import "errors"

// The errors that end a fetch. Any other trouble only delays it.
var (
	ErrGone       = errors.New("the source no longer holds this version of the file")
	ErrSourceRead = errors.New("the source could not read the file; see its log")
)

const (
	// blockClasses counts the classes that a block may have, which come before the tree's.
	blockClasses = 4
	// maxAsked bounds the requests of one class that a store has at the source.
	maxAsked = 1 << 16
	// maxLanes bounds the connections of one session.
	maxLanes = 64
	// maxJobName is the length at which a job's name or account is cut short.
	maxJobName = 512
)
