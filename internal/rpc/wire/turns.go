package wire

import (
	"net"
	"runtime"
)

// turns has a server's handshakes compute a few at a time, in order of arrival. Thousands at once
// would all end late, and calls and heartbeats would queue behind them for a core.
type turns chan struct{}

func newTurns() turns { return make(turns, runtime.GOMAXPROCS(0)) }

// takingTurns is the connection of a handshake, which has a turn from the end of each read until it next
// uses the network. So no peer can keep a turn.
type takingTurns struct {
	net.Conn
	turns turns // nil after the handshake
	held  bool
}

func (c *takingTurns) Read(p []byte) (int, error) {
	c.give()
	n, err := c.Conn.Read(p)
	if c.turns != nil && err == nil {
		c.turns <- struct{}{}
		c.held = true
	}
	return n, err
}

func (c *takingTurns) Write(p []byte) (int, error) {
	c.give()
	return c.Conn.Write(p)
}

func (c *takingTurns) give() {
	if c.held {
		<-c.turns
		c.held = false
	}
}

// end must follow the handshake, before another goroutine has the connection.
func (c *takingTurns) end() {
	c.give()
	c.turns = nil
}
