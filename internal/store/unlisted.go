package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/base/durable"
	"farsnap/internal/base/monitor"
	"farsnap/internal/model/place"
	"farsnap/internal/rpc/pb"
)

// Catalog nodes that were wiped or restored list only the stores that have enrolled since:
//
//	A block is evacuated to stores B and C, and the source releases it.
//	All catalog nodes are wiped. Store A enrols again first, and so owns every block.
//	A job asks A. The source refuses, and the site has no other store to search.
//
// So each store keeps its own list. A store that has dropped out of the site within an epoch
// was retired. One that dropped out between epochs is unlisted, and is still searched,
// until it enrols again or the site names it as retired.
//
// A store that was wiped as well has no list, and can't tell the site from a part of it. It calls
// no block gone, and saves no list, until the catalog nodes, a store with one or the operator vouch for the site.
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
}

type knownStores struct {
	path string
	// Only the caller of save changes these.
	saved  []knownStore
	exists bool

	mu   sync.Mutex
	list []knownStore
}

// loadKnownStores changes nothing. A damaged file counts as absent.
func loadKnownStores(node *config.Node) (*knownStores, error) {
	k := &knownStores{path: filepath.Join(node.Dir, knownFile)}
	err := durable.Load(k.path, knownFormat, &k.list)
	k.exists = err == nil
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, durable.ErrDamaged) {
		err = nil
	}
	k.saved = k.list
	return k, err
}

// update takes in a state of the site, and returns the stores that are unlisted in it.
func (k *knownStores) update(site *pb.Site, self string) (unlisted []knownStore) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, s := range k.list {
		listed := slices.ContainsFunc(site.Stores, func(m *pb.Member) bool { return m.Name == s.Name })
		// An earlier revision comes from a catalog node that lags.
		retired := site.Epoch == s.Epoch && site.Revision > s.Revision || slices.Contains(site.Retired, s.Name)
		if !listed && !retired {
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

func (k *knownStores) save() error {
	k.mu.Lock()
	list := k.list
	k.mu.Unlock()
	if k.exists && slices.Equal(list, k.saved) {
		return nil
	}
	if err := durable.Save(k.path, knownFormat, list); err != nil {
		return err
	}
	k.saved, k.exists = list, true
	return nil
}

// StateChanged is told of each new head or pin. A new store then asks at once whether the site is whole,
// since after a restore of the catalog nodes they can't tell it for a pin lifetime.
func (s *Store) StateChanged() { monitor.Signal(s.changed) }

// rememberStores is apart from followSite, which mustn't wait for a disk.
func (s *Store) rememberStores(ctx context.Context) {
	for rest := s.timing.tick; !s.knowsAll.Load(); rest = min(2*rest, s.timing.release) {
		if live := s.livePins(ctx); live.complete || live.allStores {
			s.knowsAll.Store(true)
			break
		}
		select {
		case <-ctx.Done():
			return
		case <-s.changed:
		case <-time.After(rest):
		}
	}
	for monitor.Sleep(ctx, s.timing.tick) {
		if s.roster.Load().known() {
			s.setTrouble(ctx, "save its list of the other stores", "check this store's disk", s.known.save())
		}
	}
}

var errSiteUnknown = errors.New("this store is new or was wiped, and the catalog nodes may not list all the others yet")

var errOldList = errors.New("it has yet to hear of the last change")

// checkRoster fails unless the site is still as r has it. A store that was away, or follows a
// catalog node that was, may not know of the stores that a block has since been evacuated to.
func (s *Store) checkRoster(ctx context.Context, r *roster) error {
	ctx, cancel := context.WithTimeout(ctx, pinsTimeout)
	defer cancel()
	current, err := s.site.Control().ReadSite(ctx, &pb.Empty{})
	if err == nil && current.Revision != r.site.Revision {
		return errOldList
	}
	return err
}

// checkNoBetterPlace fails if a caller settles for one store or one machine, and the site may have
// another. The caller's list of the stores may be old, or come from catalog nodes that have lost theirs.
func (s *Store) checkNoBetterPlace(request *pb.KeepRequest) error {
	r := s.roster.Load()
	switch {
	case !request.Alone && !request.OneMachine:
		return nil
	case !r.known() || !s.knowsAll.Load():
		return errSiteUnknown
	case len(r.unlisted) > 0:
		return fmt.Errorf("store %q has yet to take the second copy", r.unlisted[0].name)
	}
	for _, m := range r.site.Staying() {
		if m.Name != s.name && (request.Alone || m.Place().Machine != place.Machine(s.machine, s.address)) {
			return fmt.Errorf("store %q has yet to take the second copy", m.Name)
		}
	}
	return nil
}

// searched returns every other store that may have a block.
func (r *roster) searched() []*peer { return append(r.others(), r.unlisted...) }
