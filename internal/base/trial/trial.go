// Package trial has the switches of an experiment.
package trial

import (
	"os"
	"strconv"
	"sync/atomic"
)

// Int returns a switch.
func Int(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv("X_" + name)); err == nil {
		return n
	}
	return usual
}

// The switches.
var (
	ByView      = Int("BYVIEW", 1)
	Run         = Int("RUN", -1)
	Threads     = Int("THREADS", 4)
	Win1        = Int("WIN1", 192)
	Win2        = Int("WIN2", 80)
	Low         = Int("LOW", 0)
	Span        = Int("SPAN", 19)
	Seats       = Int("SEATS", 2)
	Crowd       = Int("CROWD", 128)
	Job, Runner [64]atomic.Int64
	Missing     atomic.Int64
	Gate        = Int("GATE", 0)
	Base        = Int("BASE", 1000)
	At          = Int("AT", 512)
	Lead        = Int("LEAD", 1024)
	Margin      = Int("MARGIN", 25)
	Names       = Int("NAMES", 19)
	Habits      = Int("HABITS", 1)
	Out1        = Int("OUT1", 999)
	Out2        = Int("OUT2", 999)
	Out3        = Int("OUT3", 999)
	Joint       = Int("JOINT", 128)
)
