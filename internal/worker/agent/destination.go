package agent

import (
	"context"
	"os"
	"time"

	"github.com/google/uuid"
	"google.golang.org/grpc"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/rpc/site"
	"farsnap/internal/worker/local"
)

// Conn reaches the unary services of the destination's catalog nodes.
type Conn struct {
	grpc.ClientConnInterface
	Close func()
}

// Destination connects with any config of the destination. With a worker's it goes
// through the agent, so the user needs no key.
func Destination(cfg *config.Config) (*Conn, error) {
	if cfg.Agent != nil {
		c, err := Dial(cfg)
		if err != nil {
			return nil, err
		}
		return &Conn{c.conn, c.Close}, nil
	}
	s, err := site.FromConfig(cfg)
	if err != nil {
		return nil, err
	}
	return &Conn{s, s.Close}, nil
}

// Pin pins the head under a name, also if the name has ended, or returns the live
// pin of that name. It works with any config of the destination.
func Pin(ctx context.Context, cfg *config.Config, request *pb.ViewRequest) (*pb.ViewGrant, error) {
	if cfg.Agent != nil {
		var grant *pb.ViewGrant
		err := CallPastRestart(ctx, cfg, func(c *Client) (err error) {
			grant, err = c.agent.Pin(ctx, request)
			return Plain(err)
		})
		return grant, err
	}
	p, err := newPinner(cfg, "", 1<<20)
	if err != nil {
		return nil, err
	}
	defer p.site.Close()
	defer p.leases.Close()
	return p.pin(ctx, &local.Caller{UID: uint32(os.Getuid()), GIDs: []uint32{uint32(os.Getgid())}}, request)
}

// PinReport describes a pin to users and scripts.
type PinReport struct {
	ID       string `json:"id"`
	Name     string `json:"name"`
	Snapshot struct {
		Number uint64    `json:"number"`
		UUID   uuid.UUID `json:"uuid"`
		Taken  time.Time `json:"taken"`
	} `json:"snapshot"`
	Subtree         string   `json:"subtree"`
	Subtrees        []string `json:"subtrees,omitempty"`      // if it has several; Subtree is then empty
	SubtreeHidden   bool     `json:"subtree_hidden,omitzero"` // it has one, which only its owner and root are told
	Shared          bool     `json:"shared"`
	UID             uint32   `json:"uid"`
	User            string   `json:"user"`
	Host            string   `json:"host"`
	AgeSeconds      int64    `json:"age_seconds"`
	IdleSeconds     int64    `json:"idle_seconds"`               // since the last renewal
	LifetimeSeconds int64    `json:"lifetime_seconds,omitzero"`  // from --for
	LapsesInSeconds int64    `json:"lapses_in_seconds,omitzero"` // in a list, unless it is renewed
	Outcome         string   `json:"outcome,omitzero"`           // of `pin`
	Hold            uint64   `json:"hold"`
	Unclaimed       bool     `json:"unclaimed,omitzero"` // it is from before a restore, and nobody can join it
	Overdue         bool     `json:"overdue,omitzero"`   // it lapses once a worker calls, or its room is needed
}

// ReportPin converts a pin, which may be nil.
func ReportPin(pin *pb.Pin) PinReport {
	owner, snapshot := pin.GetOwner(), pin.GetSnapshot().Tree()
	r := PinReport{
		ID: pin.GetId(), Name: pin.GetName(), Subtree: pin.Subtrees().Top(), SubtreeHidden: pin.GetSubtreeHidden(), Shared: pin != nil && pin.Shared(),
		UID: owner.GetUid(), User: owner.GetUser(), Host: owner.GetHost(),
		AgeSeconds: max(time.Now().Unix()-pin.GetCreatedUnix(), 0), IdleSeconds: pin.GetIdleSeconds(), Hold: pin.GetHold(),
		LifetimeSeconds: pin.GetLifetimeNanos() / int64(time.Second), LapsesInSeconds: pin.GetLapsesInSeconds(),
		Unclaimed: pin.GetUnclaimed(), Overdue: pin.GetOverdue(),
	}
	r.Snapshot.Number, r.Snapshot.UUID, r.Snapshot.Taken = snapshot.Number, snapshot.UUID, snapshot.Taken.UTC()
	if pin.Subtrees().Several() {
		r.Subtrees = pin.Subtrees().Paths()
	}
	return r
}
