package console

import (
	"context"
	"errors"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

// handoverWait is time enough for a machine to open its catalog again.
const handoverWait = 2 * time.Minute

// Machine is one of the source's machines, as the verbs print it.
type Machine struct {
	Address        string `json:"address"`
	TakesSnapshots bool   `json:"takes_snapshots"`
	Up             bool   `json:"up"`
	Newest         uint64 `json:"newest_snapshot"` // that it can serve
	Stores         int    `json:"stores"`          // that are connected to it
	BytesPerSecond int64  `json:"bytes_per_second"`
}

// ListMachines returns none for a single source.
func ListMachines(report *pb.SourceReport) []Machine {
	machines := []Machine{}
	for _, m := range report.GetMachines() {
		machines = append(machines, Machine{m.Address, m.Takes, m.Up, m.Newest, int(m.Stores), m.BytesPerSecond})
	}
	return machines
}

// Handover makes the daemon the one that takes snapshots, and returns its address once it is.
func (c *Client) Handover(ctx context.Context, first bool) (string, error) {
	machines := pb.NewMachinesClient(c.conn)
	if _, err := machines.List(ctx, &pb.Empty{}); err != nil {
		return "", err
	}
	// The daemon drops its connections as it changes roles. Only a taker's answer shows that it reigns.
	for deadline := time.Now().Add(handoverWait); ctx.Err() == nil; monitor.Sleep(ctx, 50*time.Millisecond) {
		list, err := machines.List(ctx, &pb.Empty{})
		if err == nil {
			_, err = machines.Handover(ctx, &pb.HandoverRequest{First: first})
		}
		if err == nil && list.Takes || err != nil && (!errors.Is(err, errSilent) || time.Now().After(deadline)) {
			return list.GetTaker(), err
		}
	}
	return "", ctx.Err()
}

// RemoveMachine has the taker forget one that is gone for good.
func (c *Client) RemoveMachine(ctx context.Context, address string) error {
	_, err := pb.NewMachinesClient(c.conn).Remove(ctx, &pb.SourceMachine{Address: address})
	return err
}
