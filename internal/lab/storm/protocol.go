package storm

import (
	"encoding/json"
	"net"
	"sync"
	"time"

	"farsnap/internal/lab/burst"
	"farsnap/internal/lab/workload"
)

// heartbeat is how often a machine says that it lives, and how far its workers are.
const heartbeat = 200 * time.Millisecond

// step is something that every machine does before any goes on.
type step string

// The steps, in order. Those from stopped to reported repeat for each round.
const (
	arrived    step = "arriving"
	seeded     step = "seeding"
	saved      step = "saving the seed"
	stopped    step = "resetting"
	nodesUp    step = "starting the nodes"
	siteServes step = "waiting for the site"
	prepared   step = "getting ready"
	running    step = "the burst" // The coordinator ends it.
	reported   step = "reporting"
	down       step = "stopping"
	measured   step = "measuring the network"
)

// arrival is what a machine sends. Without a Step or an Error it is a heartbeat.
type arrival struct {
	Step  step   `json:",omitempty"`
	Error string `json:",omitempty"`

	Progress *workload.Progress `json:",omitempty"`

	Machine int    `json:",omitempty"` // arrived
	Options string `json:",omitempty"` // arrived: their hash
	SavedID string `json:",omitempty"` // arrived

	Leader string `json:",omitempty"` // siteServes
	Head   uint64 `json:",omitempty"` // siteServes

	Result *result  `json:",omitempty"` // reported
	Files  []attach `json:",omitempty"` // down
	Rate   float64  `json:",omitempty"` // measured: bytes a second received
}

// release is what the coordinator sends to all. Without a Step or an Error it is a
// heartbeat, which may tell of the faults.
type release struct {
	Step  step   `json:",omitempty"`
	Error string `json:",omitempty"`

	Present Machines `json:",omitempty"`
	SeedID  string   `json:",omitempty"` // arrived: set if there is to be a seed
	Head    uint64   `json:",omitempty"` // siteServes
	// Start is the burst's, and Now is the coordinator's clock.
	Start, Now time.Time `json:",omitzero"`
	Floor      bool      `json:",omitempty"` // down

	Victims *burst.Victims `json:",omitempty"`
}

// conn carries JSON values, and fails when the other end has been silent for too long.
type conn struct {
	net.Conn
	silence time.Duration
	decoder *json.Decoder
	sending sync.Mutex
}

func newConn(raw net.Conn, silence time.Duration) *conn {
	c := &conn{Conn: raw, silence: silence}
	c.decoder = json.NewDecoder(c)
	return c
}

func (c *conn) Read(p []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(c.silence)) // On a closed one, the read fails too.
	return c.Conn.Read(p)
}

// send ignores errors: the end that receives notices the silence.
func (c *conn) send(value any) {
	c.sending.Lock()
	defer c.sending.Unlock()
	_ = c.SetWriteDeadline(time.Now().Add(c.silence))
	_ = json.NewEncoder(c.Conn).Encode(value)
}
