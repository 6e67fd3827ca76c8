// Package link is a store's end of the WAN. It asks the source for blocks, takes them
// over many long-lived connections, and asks again after any failure. Package
// source/link is the other end.
package link

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// The errors that end a fetch. Any other trouble only delays it.
var (
	ErrGone       = errors.New("the source no longer holds this version of the file")
	ErrSourceRead = errors.New("the source could not read the file; see its log")
	ErrReferred   = errors.New("the source has sent the same bytes before")
)

var sessionsLost = promauto.NewCounter(prometheus.CounterOpts{
	Name: "farsnap_link_sessions_lost_total", Help: "Times that this store lost or failed to reach the source.",
})

var fetchesRepeated = promauto.NewCounter(prometheus.CounterOpts{
	Name: "farsnap_link_fetches_repeated_total", Help: "Fetches that stalled though the source answered, and were made again.",
})

var fetchesMoved = promauto.NewCounter(prometheus.CounterOpts{
	Name: "farsnap_link_fetches_moved_total", Help: "Fetches that went to another of the source's machines, since the first was down or unsure.",
})
