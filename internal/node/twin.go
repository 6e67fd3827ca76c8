package node

import (
	"context"
	"fmt"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// A machine that is given a running node's config, or is a clone of it, has that node's name and advertises its address.
// The others can't tell the two apart. So each node calls its own address, and stops if a namesake answers there.

const twinTimeout, twinInterval = 2 * time.Second, 2 * time.Second

// findTwin looks once, or if watching until ctx ends. Only an answer is proof, since a machine may be unable to call itself.
func findTwin(ctx context.Context, node *config.Node, id *wire.Identity, watching bool) error {
	role := pki.Catalog
	if node.Store != nil {
		role = pki.Store
	}
	conn, err := id.Dial(node.Advertise, role)
	if err != nil {
		return err
	}
	defer conn.Close()
	for again := true; again; again = watching && monitor.Sleep(ctx, twinInterval) {
		call, cancel := context.WithTimeout(ctx, twinTimeout)
		peer, err := wire.Probe(call, conn)
		if cancel(); err == nil && id.IsTwin(peer) {
			return fmt.Errorf("node.advertise: node %q already runs at %s, so this machine has a copy of its config; give it its own directory from `farsnap init`", node.Name, node.Advertise)
		}
	}
	return nil
}
