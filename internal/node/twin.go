package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pki"
	"farsnap/internal/rpc/wire"
)

// A machine that is given a running node's config, or is a clone of it, has that node's name and advertises its address.
// The others can't tell the two apart. So each node calls its own address, and stops if a namesake answers there.

const twinTimeout, twinInterval = 2 * time.Second, 2 * time.Second

// twinFile is empty. It keeps a copy from starting again, as a service does until it finds the other node down.
const twinFile = "twin"

// refuseTwin remembers an error of findTwin.
func refuseTwin(node *config.Node, found error) error {
	if found == nil {
		return nil
	}
	return errors.Join(found, durable.WriteFile(filepath.Join(node.Dir, twinFile), nil, 0o600))
}

// checkNoTwin takes what findTwin said before the node had its port and its directory. That may have been its own last process.
func checkNoTwin(ctx context.Context, node *config.Node, id *wire.Identity, suspected bool) error {
	err := CheckNotMarked(node)
	if err == nil && suspected {
		return refuseTwin(node, findTwin(ctx, node, id, false))
	}
	return err
}

// CheckNotMarked fails if the node has once been found to be a copy of another.
func CheckNotMarked(node *config.Node) error {
	path := filepath.Join(node.Dir, twinFile)
	if _, err := os.Stat(path); err == nil {
		return fmt.Errorf("this machine was started with the config of node %q while that ran at %s; give it its own directory from `farsnap init`, or stop that node for good, and then remove %s", node.Name, node.Advertise, path)
	}
	return nil
}

// findTwin looks once, or if watching until ctx ends. Only an answer is proof, since a machine may be unable to call itself.
func findTwin(ctx context.Context, node *config.Node, id *wire.Identity, watching bool) error {
	role := pki.Catalog
	if node.Store != nil {
		role = pki.Store
	}
	conn, err := id.Dial(node.Advertise, role)
	if err != nil {
		return nil //nolint:nilerr // That is no answer.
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
