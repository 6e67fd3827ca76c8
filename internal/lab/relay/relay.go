// Package relay partitions processes on one machine, without privileges. Each
// server advertises a relay's port instead of its own, and the relay holds back
// what one named process sends to another.
package relay

import (
	"context"
	"net"
	"slices"
	"sync"

	"farsnap/internal/base/monitor"
)

const bufferSize = 64 << 10

// Network is a set of relays. Its zero value isn't usable; see New.
type Network struct {
	ctx       context.Context
	cancel    context.CancelFunc
	running   sync.WaitGroup
	processes func() map[int]string

	mu   monitor.Monitor
	cuts []*cut
}

type cut struct {
	blocks func(from, to string) bool
	reset  bool
}

// New returns a network without routes. processes names the callers by process
// id; any other caller is never cut off.
func New(processes func() map[int]string) *Network {
	n := &Network{processes: processes}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	return n
}

// Close ends all routes and connections.
func (n *Network) Close() {
	n.cancel()
	n.running.Wait()
}

// Route carries IPv4 connections from listen to the named server at target.
func (n *Network) Route(server, listen, target string) error {
	listener, err := net.Listen("tcp4", listen)
	if err != nil {
		return err
	}
	context.AfterFunc(n.ctx, func() { _ = listener.Close() })
	n.running.Go(func() {
		for n.ctx.Err() == nil {
			if conn, err := listener.Accept(); err == nil {
				n.running.Go(func() { n.connect(conn, server, target) })
			}
		}
	})
	return nil
}

// Cut holds back all bytes in the directions that blocks picks, until heal is
// called. They then arrive late or, with reset, their connections end.
func (n *Network) Cut(blocks func(from, to string) bool, reset bool) (heal func()) {
	c := &cut{blocks, reset}
	n.mu.Update(func() { n.cuts = append(slices.Clone(n.cuts), c) })
	return func() {
		n.mu.Update(func() { n.cuts = slices.DeleteFunc(slices.Clone(n.cuts), func(other *cut) bool { return other == c }) })
	}
}

func (n *Network) connect(near net.Conn, server, target string) {
	defer near.Close()
	far, err := new(net.Dialer).DialContext(n.ctx, "tcp", target)
	if err != nil {
		return
	}
	defer far.Close()
	ctx, cancel := context.WithCancel(n.ctx)
	// Finding the caller is slow, so it is left until a cut makes it matter.
	caller := sync.OnceValue(func() string { return ownerOfPeer(near, n.processes()) })
	callee := func() string { return server }
	n.running.Go(func() { defer cancel(); n.carry(ctx, near, far, caller, callee) })
	n.running.Go(func() { defer cancel(); n.carry(ctx, far, near, callee, caller) })
	<-ctx.Done()
}

func (n *Network) carry(ctx context.Context, in, out net.Conn, from, to func() string) {
	buffer := make([]byte, bufferSize)
	for {
		size, err := in.Read(buffer)
		if !n.pass(ctx, from, to) || err != nil { // the end of a stream is held back too
			return
		}
		if _, err := out.Write(buffer[:size]); err != nil {
			return
		}
	}
}

// pass waits out the cuts in one direction, and reports whether to go on.
func (n *Network) pass(ctx context.Context, from, to func() string) bool {
	n.mu.Lock()
	cuts := n.cuts
	n.mu.Unlock()
	for _, c := range cuts {
		if from() != "" && to() != "" && c.blocks(from(), to()) {
			if !n.mu.Await(ctx, func() bool { return !slices.Contains(n.cuts, c) }) || c.reset {
				return false
			}
		}
	}
	return true
}
