package store

import (
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
)

// Catalog nodes that were wiped or restored list only the stores that have enrolled since:
//
//	A block is evacuated to stores B and C, and the source releases it.
//	All catalog nodes are wiped. Store A enrols again first, and so owns every block.
//	A job asks A. The source refuses, and the site has no other store to search.
//
// So each store keeps its own list. A store that has dropped out of the site within an epoch
// was retired. One that dropped out between epochs is unlisted, and is still searched. Nobody
// can retire it, so it is given up after a pin lifetime, like a pin that nobody has handed back.
const (
	knownFile   = "stores.json"
	knownFormat = 1
)

// knownStore is another store, as the site last listed it.
type knownStore struct {
	Name     string `json:"name"`
	Address  string `json:"address"`
	Epoch    int64  `json:"epoch"`
	Revision int64  `json:"revision"`
	// Until is zero while the store is listed.
	Until time.Time `json:"until,omitzero"`
}

// knownStores has one user at a time.
type knownStores struct {
	path        string
	list, saved []knownStore
}

// loadKnownStores changes nothing. A damaged file counts as absent.
func loadKnownStores(node *config.Node) (*knownStores, error) {
	k := &knownStores{path: filepath.Join(node.Dir, knownFile)}
	err := durable.Load(k.path, knownFormat, &k.list)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) {
		err = nil
	}
	k.saved = k.list
	return k, err
}

// update takes in a state of the site, and returns the stores that are unlisted in it.
func (k *knownStores) update(site *pb.Site, self string, now time.Time) (unlisted []knownStore) {
	for _, s := range k.list {
		listed := slices.ContainsFunc(site.Stores, func(m *pb.Member) bool { return m.Name == s.Name })
		// An earlier revision comes from a catalog node that lags.
		retired := site.Epoch == s.Epoch && site.Revision > s.Revision
		if s.Until.IsZero() {
			s.Until = now.Add(time.Duration(site.PinLifetimeMillis) * time.Millisecond)
		}
		if !listed && !retired && now.Before(s.Until) {
			unlisted = append(unlisted, s)
		}
	}
	k.list = slices.Clone(unlisted)
	for _, m := range site.Stores {
		if m.Name != self {
			k.list = append(k.list, knownStore{Name: m.Name, Address: m.Address, Epoch: site.Epoch, Revision: site.Revision})
		}
	}
	return unlisted
}

// save leaves a failure for the next change of the site to try again.
func (k *knownStores) save() {
	if slices.Equal(k.list, k.saved) {
		return
	}
	if err := durable.Save(k.path, knownFormat, k.list); err != nil {
		slog.Warn("can't save the list of stores, which this one needs if the catalog nodes lose theirs", "error", err)
		return
	}
	k.saved = k.list
}

// unlistedPeer is a store that the catalog nodes may have forgotten.
type unlistedPeer struct {
	*peer
	until time.Time
}

// searched returns every other store that may have a block.
func (r *roster) searched() []*peer {
	peers := r.others()
	for _, u := range r.unlisted {
		if time.Now().Before(u.until) {
			peers = append(peers, u.peer)
		}
	}
	return peers
}
